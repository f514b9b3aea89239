"""`settle` empties every log and all the bodies in `books/log` if the small file `export.json` is missing, before it has fetched anything.

Two statements are drawn up. Then `export.json` is damaged, `settle` names it, and the operator moves it aside. The next `settle` finds
no source that has the history (here the network is stopped), and fails. By then it has cut `logs/*.bin` and `bodies.bin` to nothing,
so putting a good `export.json` back no longer helps, and the statements cannot be checked. `audit --export` does the same.

Breaks D18 (a damaged file is repaired or named, and what follows the damage is kept) and B21 (the only copy of a log record is never
overwritten; docs/auditing.md says that `books/log` may be that). With --control, `export.json` stays."""

from archive_rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    for reference in ("one", "two"):
        alice.paid(bob, 777, reference), time.sleep(0.5)
        need(settle(net, "books").code == 0, "no statement")
    [node.stop() for node in net.all]

    size, manifest = (
        lambda: sum(it.stat().st_size for it in (DIR / "books").rglob("*.bin")),
        DIR / "books/log/export.json",
    )
    before, good = size(), manifest.read_bytes()
    CONTROL or manifest.unlink()
    ran = settle(net, "books")
    if size() < before:
        manifest.write_bytes(good)
        raise Bug(
            f"settle (exit {ran.code}) cut {before} bytes of signed output to {size()}; with export.json put back, --check gives {settle(net, 'books', '--check')}"
        )
    return "the signed output is kept"


main(story)
