"""A validator whose two disks have both gone back must not sign while an archive in reach holds its newer seal.

The archives are only paused, for a few seconds as it starts. No other client is there to show it what it has signed.
"""

import shutil
import signal

from rig import main, need, wait

V, W = "validator-0", "witness-0"


def scenario(net):
    archives = net.named("archive")
    net.up(V, W)
    net.kill(V, W)
    for name in V, W:
        shutil.copytree(net.data(name), net.dir / f"old-{name}")
    net.up(*net.named("witness", "validator", "archive"))
    sequence, _ = need(net.stamp(V, net.payments(1)), "no vote")
    need(wait(lambda: all(net.archived(it, 0) > sequence for it in archives), 30), "the archives are behind")

    for name in archives:
        net.running[name].send_signal(signal.SIGSTOP)
    for name in V, W:
        net.wipe(name)
        shutil.copytree(net.dir / f"old-{name}", net.data(name), dirs_exist_ok=True)
    net.start(W, V)
    signed = wait(lambda: net.gauge(V, "validator_seals_total"), 30)
    for name in archives:
        net.running[name].send_signal(signal.SIGCONT)
    need(wait(lambda: net.running[V].poll() is not None, 60), "the archives did not stop it")
    return not signed, "it signed a fork before the archives answered" if signed else "it signed nothing, and stopped"


main(scenario)
