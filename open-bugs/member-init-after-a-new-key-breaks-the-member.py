"""`member init --help` says to run it again, with --overwrite, to add a role or to move a node. After a change of keys that puts the new
keys where the first ones belong:
- witness.toml names the validator by its new key, so the witness refuses to start on an empty disk (exit 2).
- public.toml has the new key, so `network assemble` gives another network's id.
- An added bank's new public.toml is refused by `amendment propose --add`, the guide's way for "An added bank has moved".

It breaks D59 and D61 (a key changes with one restart, and the member keeps its witness and config), and the guide's procedures.
--control leaves out the changes of key."""

from ops_rig import *


def story():
    net = Net().start()
    validator, witness, west, wrong = net.validators[5], net.witnesses[5], add(net, "bank", "west", BASE + 70), []
    if not CONTROL:
        new_validator_key(net, validator), new_bank_key(net, west, 3600)
    init = lambda home, *roles: must(
        "member", "init", "--dir", home, "--name", home.name, "--data", "data", *roles, "--overwrite"
    )
    init(
        validator.home,
        "--validator",
        validator.settings["listen"],
        "--witness",
        witness.settings["listen"],
        "--delivery",
        f"127.0.0.1:{BASE + 74}",
    )
    witness.stop(signal.SIGTERM), empty(witness.data), witness.start()
    if not until(lambda: witness.ready() or not witness.lives(), 30) or not witness.lives():
        wrong.append(witness.why())
    parts = [DIR / f"m{index}/public.toml" for index in range(6)]
    assembled = Ran("network", "assemble", "--name", "check", "--currency", "EUR", "--out", DIR / "next.toml", *parts)
    if assembled.code != 0 or status(net, DIR / "next.toml").last["network"] != status(net).last["network"]:
        wrong.append("the members' parts now assemble to another network")
    init(west.home, "--bank", f"127.0.0.1:{BASE + 72}", "--one-disk")
    moved = Ran(
        "amendment", "propose", "--network", net.file, "--add", west.home / "public.toml", "--out", DIR / "move.json"
    )
    if moved.code != 0:
        wrong.append(f"the bank cannot move: {moved.err.strip()}")
    if wrong:
        raise Bug("; ".join(wrong))
    return "the witness starts, the network keeps its id, and the bank can move"


main(story)
