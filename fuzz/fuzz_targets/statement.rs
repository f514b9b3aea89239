//! Whatever cuts and receipts a chain names, it holds only confirmed payments, each once, and nets to what they
//! come to. A statement rechecks only if it is the very one that its inputs give, and then it verifies alone too.
#![no_main]

use std::collections::BTreeMap;

use tallyline_audit::{Books, Progress, Statement};
use tallyline_fuzz::{HISTORY, network};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(statements) = serde_json::from_slice::<Vec<Statement>>(bytes) else { return };
    let confirmed =
        [0, 1, 3].map(|index| (HISTORY.bundle.ids()[index], HISTORY.bundle.payments()[index].terms));
    let (mut unsettled, mut books) = (BTreeMap::from(confirmed), Books::temporary(network()));
    for (number, given) in statements.iter().enumerate() {
        // Anyone can mend a hash, and the checks behind it must stand that.
        let _ = Statement { hash: given.content_hash(), ..given.clone() }.verify(network());
        let _ = given.verify_follows(network(), &statements[number.saturating_sub(1)]);

        let progress = Progress::default();
        let Ok(right) = books.draw_up((&given.cut, &given.receipts), &*HISTORY, &progress, None) else {
            return;
        };
        assert_eq!(books.recheck(given, &*HISTORY, &progress).is_ok(), given == right.statement());
        right.statement().verify(network()).unwrap();

        let mut nets = [0; 3];
        for terms in right.payments().map(|id| unsettled.remove(&id.unwrap()).unwrap()) {
            nets[terms.payer.bank.as_usize()] -= i128::from(terms.amount.0);
            nets[terms.payee.bank.as_usize()] += i128::from(terms.amount.0);
        }
        assert!(right.statement().positions.iter().map(|position| position.net).eq(nets));
        books.enter(right).unwrap();
    }
});
