//! What ties payments together when a task is judged.

use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use tallyline_protocol::{Account, Network, PayBack, PaymentId, Reference};

use crate::Task;

/// One bill, or all the pay-backs of one payment. References that look alike name the same bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Dossier(pub [u8; 32]);

impl Dossier {
    /// The dossier of a payment. One with no reference has none.
    pub fn of(payee: Account, reference: &Reference) -> Option<Self> {
        match PayBack::from_reference(reference) {
            Some(pay_back) => Some(Self::pay_backs(payee, pay_back.original)),
            None if reference.as_bytes().is_empty() => None,
            None => Some(Self::hash(payee, 0, &reference.appearance())),
        }
    }

    /// The dossier of the pay-backs of a payment by `payer`.
    pub fn pay_backs(payer: Account, original: PaymentId) -> Self {
        Self::hash(payer, 1, &original.0)
    }

    fn hash(payee: Account, kind: u8, name: &[u8]) -> Self {
        let account = Sha256::new().chain_update(payee.bank.0.to_be_bytes()).chain_update(payee.key.0);
        Self(account.chain_update([kind]).chain_update(name).finalize().into())
    }
}

/// A task and its dossiers.
#[derive(Clone, Debug)]
pub struct PreparedTask {
    pub(crate) task: Task,
    pub(crate) dossiers: SmallVec<[Dossier; 1]>,
}

impl PreparedTask {
    /// Works the dossiers out.
    pub fn new(network: &Network, task: Task) -> Self {
        let dossiers = match &task {
            Task::Pay(bill) => Dossier::of(bill.payee, &bill.reference).into_iter().collect(),
            Task::PayBack(pay_back) => {
                let originals = [&pay_back.original].into_iter().chain(&pay_back.while_kept);
                originals.map(|terms| Dossier::pay_backs(terms.payer, terms.id(network))).collect()
            }
            Task::Look | Task::Reclaim | Task::Restore | Task::Note(..) => SmallVec::new(),
        };
        Self { task, dossiers }
    }

    /// The dossiers whose payments it is judged by. The first is that of its own payment.
    pub fn dossiers(&self) -> &[Dossier] {
        &self.dossiers
    }
}
