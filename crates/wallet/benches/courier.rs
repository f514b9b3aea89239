//! How many payments a second one courier delivers, verifying receipts from 150 validators.
//!
//! Sixteen stand-in gateways answer over real links with receipts made beforehand, on a thread of their own.
//! Run it with `cargo bench -p tallyline-wallet`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use tallyline_link::Listener;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, FromGateway, MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{
    BatchEntry, BatchPlace, Bundle, Certificate, Offset, Payment, ReceiptBatch, SecretKey, ServiceInfo,
};
use tallyline_wallet::{Courier, CourierOptions, Route, Submission};
use tokio::runtime::Builder;

const GATEWAYS: usize = 16;
const PAYMENTS: usize = 240_000;
const IN_FLIGHT: usize = 4096;

/// The encoded receipts of each bundle, by the offset of its last payment.
type Answers = Arc<HashMap<Offset, Vec<u8>>>;

fn main() {
    let sample = Sample::new(1, 150);
    let (terms, key) = (sample.terms(0, 1, 0, 1), sample.wallet(0));
    let sign =
        |offset| tallyline_protocol::Terms { offset: Offset(offset), ..terms }.sign(&sample.network, &key);
    let payments: Vec<_> = (0..PAYMENTS as u64).map(sign).collect();
    let gateways = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    for bundle in [48, 240] {
        let answers: Answers =
            Arc::new(payments.chunks(bundle).map(|bundle| answer(&sample, bundle)).collect());
        let routes: Vec<_> = (0..GATEWAYS).map(|_| gateways.block_on(gateway(answers.clone()))).collect();
        for threads in [1, 2, 4] {
            let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap();
            let before = cpu_us();
            let rate = runtime.block_on(deliver(&sample, routes.clone(), payments.chunks(bundle)));
            let cost = (cpu_us() - before) / PAYMENTS as f64;
            println!(
                "bundles of {bundle:>3}, {threads} threads: {rate:>7.0}/s, {cost:.1} µs of CPU a payment"
            );
        }
    }
}

/// The whole process's, so the stand-ins' share is counted against the courier.
fn cpu_us() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn answer(sample: &Sample, payments: &[Payment]) -> (Offset, Vec<u8>) {
    let bundle = Bundle::new(&sample.network, payments.to_vec());
    let certificate =
        Certificate { bundle: bundle.root(), votes: sample.receipt(&bundle, 0).0.parts.remove(0).votes };
    let entry = |(index, &id)| BatchEntry {
        id,
        places: vec![BatchPlace { certificate: 0, place: bundle.place(index) }],
    };
    let batch = ReceiptBatch {
        certificates: vec![certificate],
        entries: bundle.ids().iter().enumerate().map(entry).collect(),
    };
    (payments[payments.len() - 1].terms.offset, wire::encode(&FromGateway::Receipts(batch)).into())
}

async fn gateway(answers: Answers) -> Route {
    let key = SecretKey::generate();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, MAX_FRAME_BYTES).await.unwrap();
    let address = listener.local_addr().to_string();
    tokio::spawn(async move {
        loop {
            let (mut receiver, mut sender) = listener.accept().await.split();
            while let Ok(ToGateway::Submit(payments)) = receiver.next().await {
                for answer in payments.iter().filter_map(|payment| answers.get(&payment.terms.offset)) {
                    let _ = sender.feed(answer).await;
                }
                let _ = sender.flush().await;
            }
        }
    });
    Route::Gateway(ServiceInfo {
        name: address.clone(),
        link_key: key.public(),
        address,
        http: String::new(),
    })
}

async fn deliver(sample: &Sample, routes: Vec<Route>, bundles: std::slice::Chunks<'_, Payment>) -> f64 {
    let (courier, mut deliveries) =
        Courier::start(Arc::new(sample.network.clone()), routes, CourierOptions::default());
    courier.wait_connected(GATEWAYS).await;
    let (started, mut bundles, mut sent, mut delivered) = (Instant::now(), bundles.enumerate(), 0, 0);
    while delivered < PAYMENTS {
        while sent - delivered < IN_FLIGHT
            && let Some((number, bundle)) = bundles.next()
        {
            let via = Some(number % GATEWAYS);
            courier.submit(bundle.iter().map(|&payment| Submission { payment, tag: 0, via })).unwrap();
            sent += bundle.len();
        }
        delivered += deliveries.next().await.unwrap().len();
    }
    PAYMENTS as f64 / started.elapsed().as_secs_f64()
}
