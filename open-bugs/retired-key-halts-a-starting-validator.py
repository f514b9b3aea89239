"""A validator's key has leaked, and it changes that key by the guide. Once the new key is in effect everywhere, it restarts. A stranger who keeps dialling shows it a seal signed with the old key.
The validator, which now runs with the new key, writes `HALTED` and stops for good. It ignores an old key only once its log has a seal of the new one, and it listens to strangers before its first seal.
Removing `HALTED` does not help, since the same happens at each start.

Breaks D60, and promises.md: retired keys "cannot stop a validator". With --control the stranger begins only once the validator is ready. It needs PROJECT, for the black box's link."""

import asyncio

from core_rig import *

sys.path.insert(0, os.environ["PROJECT"])
from blackbox.record.impostors.link import Link


def story():
    net = Members().start()
    validator, id, shown = net.validators[5], network_id(net), []
    old = signing_key(validator.home / "validator.key")
    header = enc(validator.index, 2**30, now(), bytes(32), H("tl/root", 0, bytes(32)), 0)
    greeting = enc(0, id, 1, header, old.sign(label("tl/seal", H("tl/seal", id, header))), 0, 0)

    async def show():
        link = await Link.to(net.entries["validators"][5]["address"])
        try:
            link.send(greeting), shown.append(1), await link.receive()
        finally:
            link.close()

    def keep_showing():
        while not OVER:
            try:
                asyncio.run(show())
            except (OSError, EOFError):
                pass
            time.sleep(0.2)

    publish_new_key(net, validator), move_new_key(validator), validator.stop(signal.SIGTERM), validator.start()
    if CONTROL:
        need(until(validator.ready, 30), "the validator did not come back"), time.sleep(0.5)
    threading.Thread(target=keep_showing, daemon=True).start()
    halts = 0
    while halts < 3 and until(lambda: not validator.lives(), 8):
        why, halts = validator.why(), halts + 1
        (validator.data / "HALTED").unlink(), validator.start()
    need(shown, "nothing was shown")
    if halts:
        raise Bug(f"the old key halted it at {halts} starts in a row: {why}")
    need(validator.ready(), validator.why())
    return f"it was shown the old key's seal {len(shown)} times, and is ready"


main(story)
