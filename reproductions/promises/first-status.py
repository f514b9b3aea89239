"""D46. The first answer of `status` is right, and a new wallet's first `pay` gets its allowance.

The end-to-end tests repeat both commands, since a busy machine can miss the 3 s that they give each node.
"""

import signal
import time
import tomllib

from small import main


def story(net):
    wrong, text = [], net.file.read_text()
    file = tomllib.loads(text)

    def status(what: str, holds, changed: str = text) -> None:
        (net.folder / "changed.toml").write_text(changed)
        ran = net.command("status", network=net.folder / "changed.toml")
        if not holds(ran["code"], ran["lines"][0]["nodes"]):
            wrong.append(f"{what}: {ran['lines'][0]['obstacles']}")

    def shows_all(code: int, rows: list[dict]) -> bool:
        witnesses = [row["witness"] or {} for row in rows if row["role"] == "validator"]
        return code == 0 and all(it.get("version") for it in rows + witnesses) and all(it["connected"] for it in witnesses)

    def blames_the_links(code: int, rows: list[dict]) -> bool:
        return code == 1 and all("no link to" in (row["reason"] or "") for row in rows if row["role"] == "gateway")

    alice, bob = (("--wallet", net.dir / "wallets" / name) for name in ("alice", "bob"))
    payee = net.command("wallet", "balance", *bob)["lines"][0]["account"]
    if (paid := net.command("pay", *alice, "--to", payee, "--amount", 1))["code"] != 0:
        wrong.append(f"`pay`: {paid['error']}")

    private, astray = text, text
    for validator in file["validators"]:
        private = private.replace(f'http = "{validator["http"]}"\n', "")
    for gateway in file["gateways"]:
        astray = astray.replace(f'"{gateway["address"]}"', f'"{file["validators"][0]["address"]}"')
    status("with no validator's HTTP", shows_all, private)
    status("with the gateways' links astray", blames_the_links, astray)
    net.signal(["gateway-0", "bank-0"], signal.SIGKILL)
    time.sleep(0.2)
    status("with one gateway and one bank", lambda code, _: code == 0)
    return bool(wrong), "; ".join(wrong) or "each first answer was right"


main(story)
