"""A standing order: one pain.001 a run, one payee, one amount, and a counter of 16 digits as EndToEndId. --control: the counter has 15 digits."""

from rig import *


def story():
    net = Net().start()
    firm, bob, refused = Wallet(net, "firm", 0, 100000), Wallet(net, "bob", 1), []
    for n in range(1, 25):
        reference = f"{10 ** (15 - CONTROL) + n}"
        (DIR / "f.xml").write_text(
            f'<?xml version="1.0" encoding="UTF-8"?><Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><MsgId>m{n}</MsgId><CreDtTm>2027-01-01T00:00:00</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><PmtInfId>p</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2027-01-01</Dt></ReqdExctnDt><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct><CdtTrfTxInf><PmtId><EndToEndId>{reference}</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1.00</InstdAmt></Amt><CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id><Prxy><Id>{bob.account}</Id></Prxy></CdtrAcct></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>'
        )
        ran = firm.run("pay", "--batch", DIR / "f.xml")
        if ran.code:
            refused.append(n)
            why = ran.err.splitlines()[1]
    if refused:
        raise Bug(f"runs {refused} of 24 are refused: {why}")
    return "all 24 are paid"


main(story)
