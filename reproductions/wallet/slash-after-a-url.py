"""With a `/` at the end of each URL in the network file, a wallet reaches neither its bank nor an archive."""

from rig import *


def story(folder):
    net = Net(folder)
    view = net.view({url: f"{url}/" for url in net.archives + net.banks + net.gateways})
    for words in (["wallet", "balance"], ["wallet", "restore", "--timeout-s", 10]):
        if (ran := net.cli("alice", *words, network=view)).code != 0:
            raise Bug(f"`{words[1]}` fails: {ran}")
    return "the wallet is restored"


main(story)
