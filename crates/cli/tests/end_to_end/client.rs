//! A client with no wallet's caution: it signs whatever a test wants, and sends it wherever the test says.

use tallyline_api::BINARY;
use tallyline_devnet::Role;
use tallyline_link::{Backoff, Receiver, Sender, connect};
use tallyline_protocol::wire::{self, Answer, FromValidator, Greeting, ToValidator};
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, Bundle, BundleError, Choice, Confirmation, Offset, Payment,
    ProofFile, PublicKey, Range, Run, SecretKey, Sequence, Terms, Verdict, sample,
};
use tallyline_service::{Clock, Problem, SystemClock};
use tokio::time::{Instant, timeout};

use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

/// What the one payer of these tests may spend.
pub const LIMIT: u64 = 1_000;

pub fn payer() -> SecretKey {
    sample::key(0, "payer", 0)
}

/// A link to a running node. A handshake gets only a few seconds, which a busy machine can miss.
pub async fn dial(address: &str, node: &PublicKey, key: Option<&SecretKey>) -> (Receiver, Sender) {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match connect(address, node, key, wire::MAX_FRAME_BYTES).await {
            Ok(link) => return link.split(),
            Err(error) => assert!(Instant::now() < deadline, "no link to {address}: {error}"),
        }
        Backoff::new().wait().await;
    }
}

impl Rig {
    /// A payment to a new payee, so that two calls give rivals and never the same payment. All are of one run, so they go in any order.
    pub fn terms(&self, offset: u64, amount: u64) -> Terms {
        let (network, bank) = (self.devnet.network(), self.devnet.keys(Role::Bank.node(0)).unwrap().signing);
        let payer = Account { bank: BankIndex(0), key: payer().public() };
        let payee = Account { bank: BankIndex(1), key: SecretKey::generate().public() };
        let (start, allowance) = (Offset(offset), Allowance::issue(network, &bank, &payer, Offset(LIMIT)));
        let terms =
            Terms::new(network, payer, payee, Range { start, end: start }, SystemClock.now(), allowance);
        Terms { amount: Amount(amount), known: Offset(0), run: Some(Run([1; 16])), ..terms }
    }

    pub fn payment(&self, offset: u64, amount: u64) -> Payment {
        self.terms(offset, amount).sign(self.devnet.network(), &payer())
    }

    /// Posts a payment to a gateway once, and verifies any receipt.
    pub async fn post(&self, gateway: usize, payment: &Payment) -> Result<Confirmation, Problem> {
        let url = format!("{}/v1/payments", self.node(Role::Gateway.node(gateway)).http);
        let request = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap().post(url);
        let request = request.header("content-type", BINARY).header("accept", BINARY);
        let response = request.body(wire::encode(payment)).send().await.unwrap();
        if !response.status().is_success() {
            return Err(response.json().await.unwrap());
        }
        let network = self.devnet.network();
        match ProofFile::decode(network, &response.bytes().await.unwrap()).unwrap().verify(network).unwrap() {
            Verdict::Confirmed(confirmation) if confirmation.id() == payment.id(network) => Ok(confirmation),
            other => panic!("the gateway sent a proof of something else: {other:?}"),
        }
    }

    /// Posts a payment again for as long as the gateway says that a retry may help, and not that its range is taken.
    pub fn submit(&self, gateway: usize, payment: &Payment) -> Result<Confirmation, Problem> {
        self.submit_unless(gateway, payment, |_| false)
    }

    /// The same, but it also stops at a refusal that `is_enough`.
    pub fn submit_unless(
        &self,
        gateway: usize,
        payment: &Payment,
        is_enough: impl Fn(&Problem) -> bool,
    ) -> Result<Confirmation, Problem> {
        eventually("the gateway has a final answer", || {
            Some(self.runtime.block_on(self.post(gateway, payment))).filter(
                |it| !matches!(it, Err(why) if why.retry && why.code != "overlaps" && !is_enough(why)),
            )
        })
    }

    /// A link to a validator that has been welcomed.
    pub async fn greet(&self, validator: usize) -> (Receiver, Sender) {
        self.welcome(None, validator).await.0
    }

    /// The first record that a validator has not pruned.
    pub fn oldest_record(&self, validator: usize) -> Sequence {
        self.runtime.block_on(self.welcome(None, validator)).1
    }

    async fn welcome(&self, key: Option<&SecretKey>, validator: usize) -> ((Receiver, Sender), Sequence) {
        let (network, info) =
            (self.devnet.network().id(), self.devnet.network().validators().nth(validator).unwrap().1);
        let (mut receiver, mut sender) = dial(&info.address, &info.link_key, key).await;
        let greeting = Greeting { network, newest_seal: None, newest_vote: None, submits: true };
        sender.send(&ToValidator::Greeting(Box::new(greeting))).await.unwrap();
        let welcome = timeout(PATIENCE, receiver.next()).await.unwrap().unwrap();
        let FromValidator::Welcome { first, .. } = welcome else { panic!("{welcome:?}") };
        ((receiver, sender), first)
    }

    /// What one validator says to a bundle.
    pub fn offer(&self, validator: usize, payments: &[Payment]) -> Result<Answer, BundleError> {
        self.offer_as(None, validator, payments)
    }

    /// The same, from the member with this link key.
    pub fn offer_as(
        &self,
        key: Option<&SecretKey>,
        validator: usize,
        payments: &[Payment],
    ) -> Result<Answer, BundleError> {
        let bundle = Bundle::new(self.devnet.network(), payments.to_vec());
        self.runtime.block_on(async {
            let (mut receiver, mut sender) = self.welcome(key, validator).await.0;
            sender.send(&ToValidator::Submit(bundle.root(), bundle.body().clone())).await.unwrap();
            match timeout(PATIENCE, receiver.next()).await.unwrap().unwrap() {
                FromValidator::Answer(answer) => Ok(*answer),
                FromValidator::Rejected(_, error) => Err(error),
                other => panic!("unexpected {other:?}"),
            }
        })
    }

    /// Has each of `validators` vote for `payment`, as a gateway that dies in mid-broadcast would.
    pub fn stamp_at(&self, validators: std::ops::Range<usize>, payment: Payment) {
        for validator in validators {
            let answer = self.offer(validator, &[payment]).unwrap();
            assert!(answer.refusals.is_empty(), "validator {validator}: {answer:?}");
        }
    }

    /// Checks that every validator remembers that this range is taken, wholly or in part.
    #[track_caller]
    pub fn assert_taken(&self, offset: u64, amount: u64) {
        for validator in 0..self.devnet.plan().validators {
            let answer = self.offer(validator, &[self.payment(offset, amount)]).unwrap();
            let said = (answer.vote.map(|vote| vote.choice(0)), &answer.refusals[..]);
            let is_taken =
                matches!(said, (None, [(0, wire::Refusal::Overlaps)]) | (Some(Some(Choice::No)), []));
            assert!(is_taken, "validator {validator}: {said:?}");
        }
    }
}
