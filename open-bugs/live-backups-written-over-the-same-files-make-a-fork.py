"""A running validator's and witness's folders are backed up. With no restart between, the backups are written over the same files, as `rsync --inplace` does.
That leaves no more sign than a snapshot. The one archive with the newer seals is down, and the validator signs a fork.

That breaks B8, B19 and D10. `--control` puts the same backups into emptied folders."""

import filecmp

from ops_rig import *


def put_back(backup, folder):
    folder.mkdir(exist_ok=True)
    for it in folder.iterdir():
        if not (backup / it.name).exists():
            shutil.rmtree(it) if it.is_dir() else it.unlink()
    for it in backup.iterdir():
        if it.is_dir():
            put_back(it, folder / it.name)
        elif not (file := folder / it.name).exists() or not filecmp.cmp(it, file, shallow=False):
            shutil.copy2(it, file)


def story():
    net = Net().start()
    pair = validator, _ = net.validators[5], net.witnesses[5]
    [it.stop() for it in net.archives[1:]]
    [it.kid.send_signal(signal.SIGSTOP) for it in pair]
    [shutil.copytree(it.data, DIR / "backup" / it.name) for it in pair]
    [it.kid.send_signal(signal.SIGCONT) for it in pair]
    time.sleep(5)
    [it.stop() for it in (*pair, net.archives[0])]
    ready(*[it.start() for it in net.archives[1:]])
    [(CONTROL and empty(it.data), put_back(DIR / "backup" / it.name, it.data), it.start()) for it in pair]
    if not until(validator.ready, 20):
        return f"it waits: {validator.why()}"
    time.sleep(8), net.archives[0].start()
    evidence = lambda: [
        it
        for archive in net.archives
        for log in call(f"{archive.http}/v1/status")[1].get("validators", [])
        for it in log["evidence"]
    ]
    raise Bug(f"it signed on two old copies; the archives' evidence is {until(evidence, 20)}; {validator.why()}")


main(story)
