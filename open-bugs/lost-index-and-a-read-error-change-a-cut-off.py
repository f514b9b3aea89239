"""An archive that has lost its index takes that for the operator's order to salvage past a read error (B2, B18, D22, D55).

Archive 0 acknowledges a receipt with one liar's hidden vote while the other two are down. It restarts without `index`, for which
docs/operations.md says to do nothing, and one sector of the receipt gives EIO. It salvages, is ready, and `settle --until` leaves the payment out.
--control: no read fails. --keep-index: the read fails, and the index stays."""

import disk_rig
from disk_rig import Disk
from receipt_rig import *

# The error stays with the file, and not with its name.
disk_rig.SRC = disk_rig.SRC.replace("#include <fcntl.h>", "#include <fcntl.h>\n#include <sys/stat.h>").replace(
    "return readlink(a,b,511)>0&&strstr(b,(char*)(m+2));",
    "struct stat t;return !fstat(fd,&t)&&t.st_ino==atol((char*)(m+2));",
)


def story():
    net = Net().start()
    [bank.stop() for bank in net.banks]  # they have not opened these accounts
    (archive, *others), disk = net.archives, Disk("archive")
    [it.stop(signal.SIGTERM) for it in (net.validators[5], *others)]
    hidden = Hidden(net)
    time.sleep(1), hidden.hand_in(archive), time.sleep(3)
    need(hidden.at(archive).get("votes") == 5, hidden.at(archive))
    cut_off = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    archive.stop(signal.SIGTERM), "--keep-index" in sys.argv or shutil.rmtree(archive.data / "index")
    file = next(archive.data.glob("journal/*.journal"))
    start = file.read_bytes().index(hidden.signature) - len(hidden.receipt) + 64
    CONTROL or disk.set(3, file.stat().st_ino, (start + 60) // 512 * 512)
    archive.start(disk.prefix), [it.start() for it in (*others, net.validators[5])]
    if (
        not until(lambda: all(it.ready() for it in net.archives + net.validators) or not archive.lives(), 40)
        or not archive.lives()
    ):
        return f"it does not answer: {archive.why()}"
    time.sleep(6)
    said, first = hidden.at(archive), settle(net, "first", "--until", cut_off)
    receipt = call(f"{archive.http}/v1/payments/{hidden.payment.id}/receipt", token=hidden.token)
    disk.set(0), until(lambda: all(it.ready() and hidden.at(it).get("votes") == 6 for it in net.archives), 15)
    runs = first, settle(net, "second", "--until", cut_off)
    need(not any(it.code for it in runs), " ".join(map(str, runs)))
    if (owed := [it.last["positions"][0]["paid"] for it in runs]) != [777, 777] or receipt[0] == 404:
        raise Bug(
            f"the ready archive said {said.get('state')} with {said.get('votes')} votes and horizon {said.get('horizon')}, and {receipt[0]} for the receipt. For one cut-off, bank 0 owes {owed} during and after the error"
        )
    return "both statements have the payment"


main(story)
