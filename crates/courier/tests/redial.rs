//! A courier whose gateway stops answering on a link that stays open.

use std::sync::Arc;
use std::time::Duration;

use tallyline_courier::{Courier, Route};
use tallyline_link::Listener;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToGateway};
use tallyline_protocol::{SecretKey, ServiceInfo};

#[tokio::test]
async fn its_payment_comes_again_on_a_new_link() {
    let (sample, key) = (Sample::new(1, 6), SecretKey::generate());
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), &key, MAX_FRAME_BYTES).await.unwrap();
    let address = listener.local_addr().to_string();
    let gateway = ServiceInfo { name: String::new(), link_key: key.public(), address, http: String::new() };
    let (courier, _deliveries) =
        Courier::start(Arc::new(sample.network.clone()), vec![Route::Gateway(gateway)], Default::default());
    let payment = sample.payment(1, 2, 0, 1);
    courier.submit([payment.into()]).unwrap();
    let _silent = listener.accept().await;
    let second = tokio::time::timeout(Duration::from_secs(60), listener.accept()).await.unwrap();
    let ToGateway::Submit(_, payments) = second.split().0.next().await.unwrap();
    assert_eq!(payments, [payment]);
}
