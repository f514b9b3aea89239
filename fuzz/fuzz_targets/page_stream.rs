//! A stream of pages proves only confirmed payments, and the same ones however its bytes are cut up.
#![no_main]

use tallyline_api::delivery::{Page, PageDecoder};
use tallyline_fuzz::{assert_confirmed, network};

fn read(bytes: &[u8], step: usize) -> Vec<Page> {
    let (mut decoder, mut pages) = (PageDecoder::default(), Vec::new());
    for chunk in bytes.chunks(step) {
        decoder.handle_bytes(chunk.to_vec().into());
        while let Some(page) = decoder.poll_page().transpose() {
            let Ok(page) = page else { return pages };
            pages.push(page);
        }
    }
    pages
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let pages = read(bytes, usize::MAX);
    assert_eq!(pages, read(bytes, 1 + bytes.len() % 61));
    for parcel in pages.iter().flat_map(|page| &page.parcels).flat_map(|parcel| parcel.verify(network())) {
        parcel.iter().for_each(|(confirmation, _)| assert_confirmed(&confirmation));
    }
});
