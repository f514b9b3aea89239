"""B13: while two of three archives are down, a client sends validator 5 a payment whose allowance names a bank key that it does not know.
It then connects to other validators. A preloaded library notes each port. --control: the allowance names the known key."""

from core_rig import library
from receipt_rig import *

SRC = r"""#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int f,const unsigned char*a,unsigned n){dprintf(2,"dials %d\n",a[2]*256+a[3]);return syscall(SYS_connect,f,a,n);}
"""


def story():
    net = Net().start()
    validator, network, key = net.validators[5], Network.load(net.file), SecretKey()
    validator.stop(signal.SIGTERM), restart(validator, ["env", f"LD_PRELOAD={library('dials', SRC)}"])
    [it.stop() for it in net.archives[1:]]
    payer = Account(0, key.public)
    terms = dict(payer=payer, payee=Account(1, SecretKey().public), offset=0, amount=1, reference=b"", issued_at=now())
    payment = Payment.signed(
        network, key, **terms, allowance=Allowance(1000, term=int(not CONTROL)).signed(network, key, payer)
    )

    async def send():
        link = await greet(network, net.entries["validators"][5]["address"])
        link.send(b"\1" + bundle(payment))
        await asyncio.sleep(3)

    asyncio.run(send())
    ports = [it["address"].rpartition(":")[2] for it in net.entries["validators"][:5]]
    if called := [index for index, port in enumerate(ports) if f"dials {port}\n" in validator.said() + "\n"]:
        raise Bug(f"validator 5 connected to validators {called}")
    return "it called no validator"


main(story)
