# The black box's self-tests must not depend on luck or speed

They record real networks, spoil each record in some 200 ways, and require that the true record has no wrong answer and that each
spoiled one is caught. They failed now and then. No cause was in the product.

| What failed | Why | What was done |
|---|---|---|
| A spoiler of refunds was not caught | It removed the first refund in the log. That one may come from a command that was killed, while the bank was down for all the later ones, and then no command claims it. | Every spoiler builds its victim, or picks it by what the check needs. |
| A hopeless payment was confirmed | One forgery is signed for another network, whose id was this one's with `?` as its last byte. In one network of 256 that is the same id, and the forgery is a valid payment. | A bit of the id is flipped. |
| A validator declared no gap | The faults outlasted the recording, so the books were closed before its last crash. | The recording goes on until the faults and the background load have ended. |
| A wallet had too much money | A till had paid back its late payment, which the check did not count. | The check adds what was paid back. |
| A copied log broke its chain | Python 3.11's `wait_for` swallows a cancellation that comes together with the answer. The task that copied the log then ran on beside the last copying, and a page was saved twice. | `asyncio.timeout`. |
| An audit's handshake was cut off | Probably because audits ran at a low priority, on a machine with twelve times more work than cores. It was seen once. | Beside a small load they keep their priority. |
| A client never finished | It had 30 s, on a machine with ten times more work than cores. | See below. |

The second and third were each seen once, in records that were not kept, so those causes are found by reading and were not confirmed
in the records themselves.

**Late is not never.** The recorder and the rig used to give up after a fixed time, and reported `STUCK`. They now note that the same time
has passed, and wait for two more minutes. What ends in those is a `SLOW` finding of `everything_comes_back_and_ends_in_the_time_allowed`,
and still fails `python3 -m blackbox local`. The self-tests judge no `SLOW` check, as before. Where the recorder slept for others to catch
up, it sleeps as long, and then waits until they have.

| What lost | Why |
|---|---|
| Longer fixed times | A fast machine pays for them in every run, a slower one still fails, and the check would no longer report what is late. |
| Records kept in the repository | The self-tests are also the only ones that put the whole product through these faults. |

**Cost.** What really never ends is reported two minutes later.

**What remains.** The recorder is one Python process. With over ten times more work than cores it can fall minutes behind, and `amendments` and
`checkouts` then still fail with "some client never finished". In one such run an audit also failed with "the peer closed the link", whose cause was not found.
