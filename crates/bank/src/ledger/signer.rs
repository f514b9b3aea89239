//! Which marker a bank signs next, and what a receipt for it allows.
//!
//! A receipt shows that the journal was up to date when the marker was signed. It says nothing of a later process, which may
//! be running on an old copy of that journal. So nothing here is saved: each process has to earn its own.

use std::collections::BTreeMap;

use tallyline_protocol::{Account, BankIndex, Offset, PublicKey};

use super::{Books, Ledger, Marker, News, Purpose, Unclaimed};

/// A marker that skips is at a multiple of this, which is far more than a bank signs otherwise.
const SKIP: u64 = 1 << 40;
/// Bounds the work of looking for a payment to send back. The next look goes on from there.
const MOST_LOOKS: usize = 256;

/// One process's part in the anchor's line.
#[derive(Debug)]
pub struct Signer {
    pays_back: bool,
    /// The marker with random bytes that this process has in flight, and how many of the orders that wait it covers.
    fresh: Option<(Marker, usize)>,
    has_started: bool,
    /// How many of the orders still wait that did so at its first turn. An earlier process may have carried them out.
    inherited: Option<usize>,
    /// The paying bank whose turn is next, or one below it.
    turn: BankIndex,
    /// For each paying bank, the payer whose turn was last, and how many payments had been unclaimed when that round began.
    rounds: BTreeMap<BankIndex, (PublicKey, u64)>,
}

impl Signer {
    /// For a process that has just begun.
    pub fn new(pays_back: bool) -> Self {
        Self {
            pays_back,
            fresh: None,
            has_started: false,
            inherited: None,
            turn: BankIndex(0),
            rounds: BTreeMap::new(),
        }
    }

    /// Whether this process has shown that it knows all that the bank did before it.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Whether it has also carried out the orders that it found waiting.
    pub fn is_up_to_date(&self) -> bool {
        self.has_started && self.inherited == Some(0)
    }

    /// Does what the ledger now allows, and returns the marker whose fate is to be learned next. Send it only once the
    /// ledger's news is durable. `random` must differ in every call, by any process.
    pub fn poll<B: Books>(
        &mut self,
        ledger: &mut Ledger<B>,
        random: [u8; 32],
    ) -> Result<Option<Marker>, B::Error> {
        let anchor = ledger.pending()?.anchor.clone();
        let inherited = self.inherited.get_or_insert(ledger.pending()?.orders.len());
        if let Some((marker, orders)) = self.fresh.take_if(|(marker, _)| anchor.is_taken(marker))
            && anchor.confirmed.is_some_and(|(confirmed, _)| confirmed == marker)
            && anchor.taken.end() == marker.end()
        {
            (self.has_started, *inherited) = (true, inherited.saturating_sub(orders));
            ledger.handle_news(News::CarriedOut(orders))?;
        }
        if anchor.signed.is_some() {
            return Ok(anchor.signed);
        }
        let (offset, orders) = (anchor.next(), ledger.pending()?.orders.len());
        let is_highest = offset == anchor.taken.end();
        let marker = match anchor.undecided.iter().find(|(marker, _)| is_highest && marker.end() == offset) {
            // It can be repeated only now. Above a later marker, its payment's account may have been opened.
            Some(&(marker, true)) => Marker { offset, ..marker },
            Some(&(marker, false)) => return Ok(Some(marker)),
            None if orders > 0 || !self.has_started || !is_highest => {
                let purpose = if orders > 0 { Purpose::Orders } else { Purpose::Start };
                let (orders, subject) = if orders > 0 { ledger.next_orders(random)? } else { (0, random) };
                let marker = Marker { offset, purpose, subject, issued_at: anchor.time() };
                self.fresh.insert((marker, orders)).0
            }
            None if self.pays_back && !anchor.is_incomplete => {
                let Some(Unclaimed { credit: (issued_at, id), .. }) = self.next_unclaimed(ledger)? else {
                    return Ok(None);
                };
                Marker { offset, purpose: Purpose::Back, subject: id.0, issued_at }
            }
            None => return Ok(None),
        };
        ledger.handle_news(News::Signed(marker))?;
        Ok(Some(marker))
    }

    /// Gives up on every offset that is not taken yet. It does nothing once this process has started, and says so.
    pub fn skip<B: Books>(&mut self, ledger: &mut Ledger<B>, random: [u8; 32]) -> Result<bool, B::Error> {
        let anchor = &ledger.pending()?.anchor;
        let end = anchor.signed.map_or(Offset(0), |signed| signed.end()).max(anchor.taken.end());
        let (offset, issued_at) = (Offset((end.0 / SKIP + 1).saturating_mul(SKIP)), anchor.time());
        if !self.has_started {
            self.fresh = None;
            ledger.handle_news(News::Signed(Marker {
                offset,
                purpose: Purpose::Skip,
                subject: random,
                issued_at,
            }))?;
        }
        Ok(!self.has_started)
    }

    /// Paying banks take turns, and so do each bank's payers. A round leaves out what came after it began, so new payers
    /// cannot keep it from ending.
    fn next_unclaimed<B: Books>(&mut self, ledger: &mut Ledger<B>) -> Result<Option<Unclaimed>, B::Error> {
        let (books, count) = (ledger.books, ledger.pending()?.unclaimed);
        let first_from = |bank| books.unclaimed_after(Account { bank, key: PublicKey([0; 32]) });
        for _ in 0..MOST_LOOKS {
            let first = match first_from(self.turn)? {
                None => first_from(BankIndex(0))?,
                first => first,
            };
            let Some(bank) = first.map(|first| first.payer.bank) else { break };
            self.turn = BankIndex(bank.0 + 1);
            let (key, end) = self.rounds.remove(&bank).unwrap_or((PublicKey([0; 32]), count));
            if let Some(next) =
                books.unclaimed_after(Account { bank, key })?.filter(|it| it.payer.bank == bank)
            {
                self.rounds.insert(bank, (next.payer.key, end));
                // The books do not show yet what the ledger has only just done.
                if next.number < end && ledger.is_unclaimed(&next)? {
                    if !ledger.may_be_credited(&next)? {
                        return Ok(Some(next));
                    }
                    ledger.handle_news(News::Kept(next))?;
                }
            }
        }
        Ok(None)
    }
}
