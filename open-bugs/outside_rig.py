"""What the scripts about files from other programs share, on top of wallet_rig.py."""

from wallet_rig import *


class Office:
    def __init__(self):
        net = Net().start()
        self.firm, self.payee = Wallet(net, "firm", 0, 10**7), Wallet(net, "payee", 1)
        self.to = self.payee.account
        (DIR / "ibans.csv").write_text(f"iban,address\nXX01PAYEE,{self.to}\nXX02OWN,{self.firm.account}\n")

    def pay(self, text):
        """Pays a file. Gives the run, and what the payee has afterwards."""
        (DIR / "batch").write_text(text)
        print(ran := batch(self.firm, DIR / "batch", "--directory", DIR / "ibans.csv"))
        need(ran.code in (0, 2), "the batch was neither paid nor refused")
        time.sleep(2)
        return ran, owned(self.payee)


def group(name, when="<Dt>1999-01-01</Dt>", debtor="XX02OWN"):
    return (
        f"<PmtInf><PmtInfId>{name}</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt>{when}</ReqdExctnDt><Dbtr/>"
        f"<DbtrAcct><Id><IBAN>{debtor}</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt><CdtTrfTxInf><PmtId><EndToEndId>{name}</EndToEndId></PmtId>"
        '<Amt><InstdAmt Ccy="EUR">10.00</InstdAmt></Amt><CdtrAcct><Id><IBAN>XX01PAYEE</IBAN></Id></CdtrAcct></CdtTrfTxInf></PmtInf>'
    )


def pain001(*groups):
    return (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>'
        f"<NbOfTxs>{len(groups)}</NbOfTxs><InitgPty/></GrpHdr>{''.join(groups)}</CstmrCdtTrfInitn></Document>"
    )
