"""`follow --memory-mib 16` takes many times that memory while whoever reads its output pauses.

The log has about 200,000 payments. A reader starts from the oldest record, and its consumer reads nothing for ten seconds, as `less`
or a busy database loader would. The reader goes on until 512 batches of events wait, and each event keeps its whole bundle in memory.
While it catches up, a batch has thousands of payments.

Breaks D48 (a reader's memory is bounded by `--memory-mib`, and so is every queue's). With --control, the consumer reads at once."""

from archive_rig import *

LIMIT_MIB, ALLOWED_MIB = 16, 128


def story():
    net = Net().start()
    fill(net, lambda: call(net.archives[0].http + "/v1/status")[1].get("confirmed", 0) > 200_000)
    command = [T, "follow", "--network", net.file, "--json", "--memory-mib", LIMIT_MIB, *keys(net)]
    reader = spawn(command, stdout=subprocess.DEVNULL if CONTROL else subprocess.PIPE, stderr=subprocess.DEVNULL)
    most, end = 0, time.time() + 10
    while time.time() < end:
        need(reader.poll() is None, "the reader stopped")
        most = max(
            most, int(Path(f"/proc/{reader.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20
        )
        time.sleep(0.05)
    if most > ALLOWED_MIB:
        raise Bug(f"with --memory-mib {LIMIT_MIB}, the reader took {most} MiB")
    return f"the reader took {most} MiB"


main(story)
