"""B6. Every gateway is dead for 3 s, and every validator is up. The lab's wallets, which like the SDK's have no way to the validators, wait until one is back."""

from rig import Scenario, at
from small import reproduce

reproduce(Scenario(6, 200, 8, [at(2, 3, "kill", "gateway-0", "gateway-1")], shops=False), "B6 an honest payment")
