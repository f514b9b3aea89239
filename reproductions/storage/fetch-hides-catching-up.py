"""`amendment fetch` succeeds without a word, and shows a suspended bank as not suspended, when the only archive that answers says `catching_up`.

It takes the refusal's `held` for a whole list. One archive is down, and the other is on an empty disk. With `--control` that one keeps its disk.
"""

import shutil
import sys

from rig import ARCHIVES, TALLYLINE, VALIDATORS, Bug, call, run


def main(net):
    file, draft = net.root / "copy.toml", net.root / "draft.json"
    shutil.copy(net.dir / "network.toml", file)

    def amendment(*words):
        return net.command([TALLYLINE, "amendment", *words], 90)

    steps = [("propose", "--network", file, "--suspend", 1, "--out", draft)]
    steps += [("sign", "--config", net.nodes[name]["argv"][-1], draft) for name in VALIDATORS[:5]]
    for step in [*steps, ("publish", "--network", file, draft)]:
        assert (done := amendment(*step))[0] == 0, done
    net.stop(*ARCHIVES)
    if "--control" not in sys.argv:
        shutil.rmtree(net.data("archive-0"))
    net.start("archive-0")
    status, answer = call("GET", f"{net.http('archive-0')}/v1/amendments")
    code, _, said = amendment("fetch", "--network", file)
    if code == 0 and not said and "suspended = true" not in file.read_text():
        raise Bug(f"the archive answers {status} {answer['code']} with {answer['held']}; fetch exits 0 with no warning, and its file lacks the suspension")
    return f"fetch exits {code}, and says {said!r}"


run(main)
