"""A witness's last sync holds several entries, as it does under load; here it is paused for a moment to get that. Both of the pair are killed, and one sector of 512 bytes, where that sync began, reads as zeros.
The validator's copy is whole. But the witness stops at every start with `is damaged`, and its validator is out. It asks to have its whole folder emptied,
where operations.md says that damaged entries need nothing done. A validator opens its log with the same code.

Breaks operations.md's "A lost disk" (the node takes the other's copy) and B18. With --control the sector is an earlier one."""

from core_rig import *


def story():
    net = Members().start()
    validator, witness = net.validators[5], net.witnesses[5]
    for _ in range(10):
        time.sleep(2)
        witness.kid.send_signal(signal.SIGSTOP), time.sleep(1.5), validator.kid.send_signal(signal.SIGSTOP)
        witness.kid.send_signal(signal.SIGCONT), time.sleep(0.5), witness.stop(), validator.stop()
        held = records(file := witness.files()[-1])
        starts, synced = {number: start for number, _, start, _ in held}, held[-1][1]
        sector = starts[synced] // 512 * 512
        if sector < starts[synced - 1] + 100 and sector + 512 <= held[-1][2]:
            break
        (
            witness.start(),
            validator.start(),
            need(until(lambda: validator.ready() and witness.ready(), 30), "the pair did not come back"),
        )
    else:
        need(False, "no sync had enough entries")
    with file.open("r+b") as disk:
        disk.seek(sector - 2048 * CONTROL), disk.write(bytes(512))
    validator.start()
    for _ in range(3):
        witness.start(), until(lambda: not witness.lives() or witness.ready() and validator.ready(), 30)
        if witness.lives():
            return need(validator.ready(), validator.why()) and "both are ready"
    raise Bug(f"at three starts: {witness.why()}")


main(story)
