//! What it costs to send every frame to many links, as a gateway does, over loopback.
//!
//! `cargo run --release -p tallyline-link --example many_links -- LINKS FRAME_BYTES FRAMES_PER_SECOND`
//!
//! The senders share one thread and the receivers another. CPU time comes from Linux's `/proc`.

use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tallyline_link::{Listener, connect, outbox};
use tallyline_protocol::{PublicKey, SecretKey};
use tokio::runtime::Builder;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const SECONDS: usize = 4;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let numbers =
        std::env::args().skip(1).map(|word| word.parse()).collect::<std::result::Result<Vec<usize>, _>>()?;
    let [links, bytes, rate] = numbers[..] else {
        return Err("usage: LINKS FRAME_BYTES FRAMES_PER_SECOND".into());
    };
    let key = SecretKey::generate();
    let listener = Listener::bind("127.0.0.1:0".parse()?, &key, bytes).await?;
    let address = listener.local_addr().to_string();
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let sending =
        std::thread::spawn(move || runtime.block_on(send(&address, &key.public(), links, bytes, rate)));

    let mut receivers = tokio::task::JoinSet::new();
    for _ in 0..links {
        let mut receiver = listener.accept().await.split().0;
        receivers.spawn(async move { while receiver.frame().await.is_ok() {} });
    }
    let (start, cpu_before) = (Instant::now(), thread_cpu()?);
    receivers.join_all().await;
    let (took, receiving) = (start.elapsed().as_secs_f64(), thread_cpu()? - cpu_before);
    let sending = sending.join().expect("the sender does not panic")?;

    let frames = (links * rate * SECONDS) as f64;
    println!("{:.0} MB/s", frames * bytes as f64 / took / 1e6);
    for (side, cpu) in [("sending", sending.as_secs_f64()), ("receiving", receiving.as_secs_f64())] {
        println!("{side}: {:.2} cores, {:.1} µs a frame", cpu / took, cpu * 1e6 / frames);
    }
    Ok(())
}

async fn send(address: &str, key: &PublicKey, links: usize, bytes: usize, rate: usize) -> Result<Duration> {
    let (mut outboxes, mut drains) = (Vec::new(), tokio::task::JoinSet::new());
    for _ in 0..links {
        let (outbox, drain) = outbox(4 << 20);
        drains.spawn(drain.run(connect(address, key, None, 0).await?.split().1));
        outboxes.push(outbox);
    }
    let (frame, cpu_before) = (Bytes::from(vec![7; bytes]), thread_cpu()?);
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / u32::try_from(rate)?);
    for _ in 0..rate * SECONDS {
        ticks.tick().await;
        for outbox in &outboxes {
            outbox.push(frame.clone()).await?;
        }
    }
    drop(outboxes);
    drains.join_all().await.into_iter().try_for_each(|drained| drained)?;
    Ok(thread_cpu()? - cpu_before)
}

fn thread_cpu() -> Result<Duration> {
    let stats = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(stats.split(' ').next().unwrap_or_default().parse()?))
}
