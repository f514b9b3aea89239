//! Batches as offices really save them, and their reports.

use tallyline_paperwork::report::{self, Status};
use tallyline_paperwork::{
    Batch, Directory, Earlier, Likeness, MAX_TRANSFERS, Repeats, amounts, dates, sheet,
};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, Amount, Currency, PaymentId, Reference, Timestamp};

/// A day in January 2027.
const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

fn euro() -> Currency {
    Currency { code: "EUR".to_owned(), decimals: 2 }
}

fn accounts() -> [Account; 3] {
    let sample = Sample::new(1, 6);
    [0, 1, 2].map(|number| sample.account(number))
}

fn spelled_out(file: &str) -> String {
    let [_, ann, ben] = accounts().map(|it| it.to_string());
    file.replace("ANN", &ann).replace("BEN", &ben)
}

fn read_bytes(file: &[u8]) -> Result<Batch, String> {
    let directory =
        Directory::read(spelled_out("IBAN;Address\nde01 2345;ANN\nDE02;BEN\n").as_bytes()).unwrap();
    Batch::read(file, &euro(), &directory, accounts()[0], NOW, None).map_err(|faults| faults.to_string())
}

fn read(file: &str) -> Result<Batch, String> {
    read_bytes(spelled_out(file).as_bytes())
}

fn bills(batch: &Batch) -> Vec<(Account, u64, String)> {
    batch.transfers.iter().map(|it| (it.payee, it.amount.0, it.reference.to_string())).collect()
}

fn pain001() -> String {
    let transaction = |id, amount, iban| {
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>{id}</EndToEndId></PmtId><Amt><InstdAmt Ccy='EUR'>{amount}</InstdAmt></Amt>
             <Cdtr><Nm>A</Nm></Cdtr><CdtrAcct><Id><IBAN>{iban}</IBAN></Id></CdtrAcct></CdtTrfTxInf>"
        )
    };
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.001.001.09'><CstmrCdtTrfInitn>
         <GrpHdr><MsgId>M1</MsgId><NbOfTxs>2</NbOfTxs><CtrlSum>1234.57</CtrlSum></GrpHdr>
         <PmtInf><PmtInfId>P1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2027-01-01</Dt></ReqdExctnDt>
         <DbtrAcct><Id><IBAN>DE99</IBAN></Id></DbtrAcct>{}{}</PmtInf></CstmrCdtTrfInitn></Document>",
        transaction("März", "1234.5", "DE012345"),
        transaction("a &amp; b", "0.07", "DE02"),
    )
}

#[test]
fn a_batch_is_the_same_however_it_was_saved() {
    let [_, ann, ben] = accounts();
    let (clean, xml) = ("address,amount_minor,reference\nANN,123450,März\nBEN,7,a & b\n", pain001());
    let texts = [
        clean,
        "\u{feff}sep=;\r\nWages\r\n\r\nName;Reference;Amount (EUR);Address;\r\nA;März;1.234,50 €;ANN;\r\n;;;;\r\nB; a & b ;0,07;BEN",
        "iban\tamount_eur\treference\tnote\rDE01 2345\t\"1,234.5\"\tMa\u{308}rz\t\"two\nlines\"\rde02\tEUR 0.070\ta & b\r",
        &xml,
        &xml.replace(".09'", ".03'").replace("<Dt>2027-01-01</Dt>", "2027-01-01"),
        &xml.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p"),
        &xml.replace("<IBAN>DE02</IBAN></Id>", "<Othr><Id>X</Id></Othr></Id><Prxy><Id>BEN</Id></Prxy>"),
    ];
    let utf16 =
        |text| format!("\u{feff}{}", spelled_out(text)).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let latin1 =
        format!("<?xml version='1.0' encoding='ISO-8859-1'?>{xml}").chars().map(|it| it as u8).collect();
    for file in texts.map(|text| spelled_out(text).into_bytes()).into_iter().chain([
        utf16(clean),
        utf16(&xml),
        latin1,
    ]) {
        let batch =
            read_bytes(&file).unwrap_or_else(|fault| panic!("{fault}: {}", String::from_utf8_lossy(&file)));
        assert_eq!(bills(&batch), [(ann, 123_450, "März".to_owned()), (ben, 7, "a & b".to_owned())]);
    }
}

#[test]
fn an_amount_has_one_meaning_or_is_refused() {
    for (text, minor) in [
        ("12", 1200),
        ("12,5", 1250),
        ("1 234,56", 123_456),
        ("1'234.56", 123_456),
        ("1.234.567", 123_456_700),
        ("€1,234.00", 123_400),
    ] {
        assert_eq!(amounts::decimal(&euro(), text), Ok(Amount(minor)), "{text}");
    }
    for text in [
        "1,250",
        "1.000",
        "12.3456",
        "-5",
        "(5)",
        "0,00",
        "",
        "1e3",
        "$5",
        "5 USD",
        "1,23,4",
        "1.2.3",
        "1 2",
        "999999999999999999",
    ] {
        assert!(amounts::decimal(&euro(), text).is_err(), "{text}");
    }
    for text in ["12.50", "1250.00", "1,250", "0", "", "-1"] {
        assert!(amounts::minor(text).is_err(), "{text}");
    }
}

#[test]
fn a_fault_names_its_row_and_its_cause() {
    let xml = pain001();
    for (file, fault) in [
        ("", "no header"),
        ("address,amount_minor,reference\n", "no payments"),
        ("address,amount_minor\nANN,1", "no column `reference`"),
        ("address,Amount (€),reference\nANN,1,a", "`amount_eur`"),
        ("address,amount_usd,reference\nANN,1,a", "`amount_eur`"),
        (
            "Title\r\n\r\naddress,amount_minor,reference\r\nANN,1,a\r\n\r\nBEN,12.50,b",
            "row 6: the amount \"12.50\"",
        ),
        ("address,amount_minor,reference\nANN,1,a\nANNq,1,b", "row 3: \"tl1"),
        ("address,amount_minor,reference\nANN,1,", "row 2: it has no reference"),
        ("address,amount_eur,reference\nANN,1.2505E+03,a", "what a spreadsheet makes"),
        ("address,amount_minor,reference\nANN,1,1.23E+11", "what a spreadsheet makes"),
        (
            "address,amount_minor,reference\nANN,1,rent\nBEN,1,rent\nANN,2,RENT\n",
            "row 4: it has the payee and reference of row 2",
        ),
        ("address,reference,amount_eur\nANN,a,12,50", "row 2: it has more cells"),
        (
            "address,name,no,amount_minor,reference,note\nANN,Lee, Ann,47,12,wage,\n",
            "row 2: it has more cells",
        ),
        ("address,amount_minor,reference,\nANN,12,rent, June,\n", "row 2: it has more cells"),
        (
            "BEN,7,a,\naddress,amount_minor,reference\nANN,12,rent\n",
            "row 1: it is a payment above the header",
        ),
        ("address,amount_minor,reference,name\nANN,1,a,\"Ann\nBEN,1,b,Ben\n", "row 2: a quotation mark"),
        ("address,amount_minor,reference,name\nANN,1,a,\"Ann\nBEN,1,b,\"Ben\n", "row 2: a quotation mark"),
        ("address,amount_eur,reference,note\nANN,12,50,wage,", "row 2: it has more cells"),
        ("address,amount_eur,reference,note\nANN,12,50,wage", "row 2: the amount may be \"12,50\""),
        ("address,reference,amount_eur,\nANN,wage,1,250.00", "row 2: the amount may be \"1,250.00\""),
        (
            "Wages\nAnn,ANN,1,a\nname,address,amount_minor,reference\nZoe,BEN,1,a",
            "row 2: it is a payment above",
        ),
        ("address,iban,amount_minor,reference\nBEN,DE02,1,a\nANN,DE02,1,a", "row 3: it names two payees"),
        (&xml.replace("DE02</IBAN></Id>", "DE02</IBAN></Id><Prxy><Id>ANN</Id></Prxy>"), "two payees"),
        (
            "address,amount_minor,reference\nANN,1,007\nANN,1,7\n",
            "row 3: it has the payee and reference of row 2",
        ),
        ("iban,amount_minor,reference\nDE03,1,a", "row 2: the IBAN \"DE03\" is not"),
        (&xml.replace("1234.57", "1234.58"), "CtrlSum"),
        (&xml.replace(">2<", ">3<"), "NbOfTxs"),
        (&xml.replace("'EUR'>0.07", "'CHF'>0.07"), "transaction 2 (\"a & b\"): it is in \"CHF\""),
        (&xml.replace("2027-01-01", "2027-03-01"), "run it on that day"),
        (&xml.replace("DE99", "DE02"), "not this wallet"),
        (&xml.replace("pain.001", "pain.008"), "it is a \"pain.008"),
        (&xml[..xml.len() - 30], "line 6"),
        (&xml.repeat(2), "a second message"),
        (&format!("<!DOCTYPE d [<!ENTITY a 'b'>]>{xml}"), "DOCTYPE"),
        (
            &format!("address,amount_minor,reference\n{}", "a,b,c\n".repeat(MAX_TRANSFERS + 1)),
            "more than 1000000",
        ),
    ] {
        let found = read(file).map(drop).expect_err(fault);
        assert!(found.contains(fault), "{found}, and not {fault}");
    }
}

#[test]
fn a_row_that_a_comma_in_a_number_gives_two_readings_is_refused() {
    for (header, row, number) in [
        ("address,amount_eur,reference,note", "ANN,12,50,wage", "12,50"),
        ("address,amount_eur,reference", "ANN,12,50", "12,50"),
        ("address,amount_minor,reference,note", "ANN,12,50,wage", "12,50"),
        ("address,amount_minor,reference,note", "ANN,1,250,wage", "1,250"),
        ("address,reference,amount_eur,note", "ANN,wage,12,5", "12,5"),
        ("address,reference,amount_eur,note,more", "ANN,wage,1,250.00", "1,250.00"),
        ("address,amount_eur,reference,note", "ANN,1 250,50€,wage", "1 250,50€"),
        ("address,amount_eur,reference,note", "ANN,EUR 1.250.000,00,wage", "EUR 1.250.000,00"),
        ("address,amount_eur,reference,note", "ANN,12,-,wage", "12,-"),
        ("address,hours,amount_eur,reference,note", "ANN,7,5,1200.00,wage", "7,5"),
        ("address,amount_eur,hours,reference,note", "ANN,12.00,7,5,wage", "7,5"),
    ] {
        let found = read(&format!("{header}\n{row}")).map(|it| bills(&it)).expect_err(row);
        assert!(found.starts_with("row 2: ") && found.contains(&format!("may be \"{number}\"")), "{found}");
    }
    for (header, row, amount, reference) in [
        ("address,amount_minor,reference", "ANN,12,50", 12, "50"),
        ("address,amount_eur,reference,note", "ANN,12.00,50,wage", 1200, "50"),
        ("address,amount_eur,reference,note", "ANN,\"12\",50,wage", 1200, "50"),
        ("address,amount_eur,reference,note", "ANN,\"12,50\",50,wage", 1250, "50"),
        ("address,amount_eur,reference,note", "ANN,12,4711,wage", 1200, "4711"),
        ("address,amount_eur,reference,note", "ANN,12,3 months,rent", 1200, "3 months"),
        ("address;amount_eur;reference;note", "ANN;12;50;wage", 1200, "50"),
        ("amount_eur,reference,address,note", "12,50,ANN,wage", 1200, "50"),
        ("address,reference,amount_minor,note", "ANN,12,50,wage", 50, "12"),
    ] {
        let batch = read(&format!("{header}\n{row}\n")).unwrap_or_else(|fault| panic!("{row}: {fault}"));
        assert_eq!(bills(&batch), [(accounts()[1], amount, reference.to_owned())], "{row}");
    }
}

#[test]
fn a_transaction_with_no_id_keeps_its_name_when_other_payees_are_moved() {
    let xml = pain001().replace("März", "NOTPROVIDED").replace("a &amp; b", "Not provided");
    let [first, second, end] =
        [xml.find("<CdtTrfTxInf>"), xml.rfind("<CdtTrfTxInf>"), xml.find("</PmtInf>")].map(Option::unwrap);
    let swapped = [&xml[..first], &xml[second..end], &xml[first..second], &xml[end..]].concat();
    let [before, mut after] = [xml, swapped].map(|file| bills(&read(&file).unwrap()));
    after.reverse();
    assert_eq!(before, after);
    assert!(before.iter().all(|(.., reference)| reference == "M1/1"));
}

#[test]
fn a_reference_stays_text_in_a_report_and_the_report_is_the_same_batch() {
    let references =
        ["=1+1", "+49", "-x", "@a", "007", "2027-01", "123456789012345", "''=a", "12", "<é>", "'quoted'"];
    let batch = read(
        &references
            .iter()
            .fold("address,amount_minor,reference\n".to_owned(), |file, it| file + "ANN,5," + it + "\n"),
    )
    .unwrap();
    let statuses = vec![Status::Paid(PaymentId([7; 32])); references.len()];
    let report = report::csv(&batch, &statuses);
    let cells: Vec<_> =
        csv::Reader::from_reader(&report[..]).records().map(|row| row.unwrap()[2].to_owned()).collect();
    assert_eq!(
        cells,
        [
            "'=1+1",
            "'+49",
            "'-x",
            "'@a",
            "'007",
            "'2027-01",
            "'123456789012345",
            "''=a",
            "12",
            "<é>",
            "'quoted'"
        ]
    );
    assert_eq!(bills(&read_bytes(&report).unwrap()), bills(&batch));
    let xml = String::from_utf8(report::pain002(&batch, &statuses, &euro(), NOW)).unwrap();
    assert!(xml.contains("<OrgnlEndToEndId>&lt;é&gt;<"), "{xml}");
}

#[test]
fn what_a_spreadsheet_takes_for_a_date_a_sum_or_a_truth_is_marked_as_text_and_read_back() {
    for text in ["Jan-27", "2-Jan", "May 2027", "1 März 2027", "9:30 PM", "$5", "(5)", "TRUE", "＝1+1"] {
        assert_eq!(sheet::cell(text), format!("'{text}"));
        let batch = read(&format!("address;amount_minor;reference\nANN;1;'{text}\n")).unwrap();
        assert_eq!(bills(&batch)[0].2, text);
    }
    for text in ["market 5", "wage May 2027", "May", "#17", "e-5", "true north"] {
        assert_eq!(sheet::cell(text), text);
    }
}

#[test]
fn a_field_is_one_cell_of_text() {
    for (text, read) in [("a,\"b\"", "a,\"b\""), ("=A1;B1", "'=A1;B1"), ("1,5", "'1,5"), ("plain", "plain")] {
        let row = format!("first,{}", sheet::field(text));
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(row.as_bytes());
        assert_eq!(reader.records().next().unwrap().unwrap(), vec!["first", read]);
    }
}

#[test]
fn a_moment_has_one_meaning_or_is_refused() {
    for text in [
        "1800000000000000",
        "2027-01-15T08:00Z",
        "2027-01-15 09:00:00+01:00",
        "2027-01-15T09:00:00 01:00",
        "20270115T090000+0100",
        "20270115T090000 0100",
        "2027-01-15T08Z",
    ] {
        assert_eq!(dates::span(text), Ok(NOW..NOW), "{text}");
    }
    let (day, noon) = (dates::span("2027-01-15").unwrap(), dates::span("2027-01-15 12:00").unwrap());
    assert_eq!([noon.start.since(day.start), day.end.since(noon.end)].map(|it| it.as_secs()), [12 * 3600; 2]);
    for text in [
        "",
        "1800000000",
        "1800000000000",
        "20270115",
        "15.01.2027",
        "01/02/2027",
        "16:00",
        "2027-01-15 25:00",
        "2027-01-15T16:00[Asia/Tokyo]",
        "2027-01-15[Asia/Tokyo]",
    ] {
        assert!(dates::span(text).is_err(), "{text}");
    }
    assert!(dates::day("2027-01-15T16:00").is_err());
}

#[test]
fn a_status_report_says_how_far_each_group_got() {
    let (batch, id) = (read(&pain001().replace("März", "NOTPROVIDED")).unwrap(), PaymentId([7; 32]));
    assert_eq!(batch.transfers[0].reference.to_string(), "M1/1");
    let failed = || Status::Failed("why ".repeat(50));
    for (statuses, code) in [
        ([Status::Paid(id), Status::PaidBefore(id)], "ACSC"),
        ([Status::Paid(id), failed()], "PART"),
        ([Status::Pending(id), failed()], "PDNG"),
        ([failed(), failed()], "RJCT"),
    ] {
        let xml = String::from_utf8(report::pain002(&batch, &statuses, &euro(), NOW)).unwrap();
        assert!(xml.contains(&format!("<GrpSts>{code}<")) && xml.contains("<OrgnlCtrlSum>1234.57<"), "{xml}");
    }
}

#[test]
fn quotation_marks_neither_shorten_a_cell_nor_hide_a_row() {
    for file in [
        "address,amount_minor,reference\nANN,1,\"wage 20",
        "address,reference,amount_minor\nANN,wage,\"12\n",
        "address;amount_minor;reference;note\nANN;1;a;\"urgent\nBEN;1;b;screen 27\"\n",
        "name;iban;amount_minor;reference\nA;DE02;1;a\n\";DE02;1;b\n\";DE02;1;c\n",
        "name;iban;amount_minor;reference\n\";NO93 8601 1117 947;1;b\n\";DE02;1;c\n",
        "address;amount_minor;reference;\"note\nANN;1;a;27\"\nBEN;1;b;\n",
    ] {
        assert!(read(file).map(drop).expect_err(file).contains("quotation mark"), "{file}");
    }
    for note in [
        "screen 27\"",
        "\"27\"\"\"",
        "\"Big\" Ben",
        "\"1 High St\nLeeds, Yorkshire, England, UK\"",
        "\"1 High St\nLondon, SW19 5AE\"",
        "\"1 High St\nLondon, SW19 5AE United Kingdom\"",
    ] {
        read(&format!("address,amount_minor,reference,note\nANN,1,a,{note}")).expect(note);
    }
}

#[test]
fn a_file_that_is_cut_anywhere_is_refused_or_pays_only_whole_amounts_that_are_due() {
    for file in [
        "address,reference,amount_eur\nANN,wage,1250.00\nBEN,wage,75\n",
        "address;amount_minor;reference\r\nANN;1250;wage 2027-01\r\nBEN;75;\"27\"\" screen\"\r\n",
        "amount_minor, reference, address, note\n1250, \"wage\", ANN, soon\n75, rent, BEN\n",
        "address,amount_minor,reference,note,currency\nANN,1,a,,EUR\nBEN,450000,b,soon,HUF\n",
        "address,amount_minor,reference,pay_date\nANN,1,a,2027-01-02\nBEN,1,\"b\",2027-01-29\n",
    ] {
        let file = spelled_out(file);
        // The last two files end with a row that must not be paid.
        let sound = read(&file).or_else(|_| read(&file[..=file.trim_end().rfind('\n').unwrap()])).unwrap();
        for short in (0..file.len()).map(|end| &file[..end]) {
            // A reference may be cut. The whole file is then refused, since its row may repeat that payment.
            let is_start = |(cut, whole): (&(_, _, String), &(_, _, String))| {
                (cut.0, cut.1) == (whole.0, whole.1) && whole.2.starts_with(&cut.2)
            };
            let (cut, whole) = (read(short).map(|it| bills(&it)).unwrap_or_default(), bills(&sound));
            assert!(cut.len() <= whole.len() && cut.iter().zip(&whole).all(is_start), "{short}");
        }
    }
    for whole in [
        "amount_minor,reference,address\n1,a,ANN",
        "address,amount_minor,reference,name\nANN,1,a,",
        "address,amount_minor,reference\nANN,1,a\n,,",
    ] {
        read(whole).expect(whole);
    }
}

#[test]
fn a_column_is_known_whatever_has_become_of_its_accents() {
    let names: [&[u8]; 6] = [
        b"W\xe4hrung",
        b"W\x8ahrung",
        b"W?hrung",
        "WÃ¤hrung".as_bytes(),
        "Wa\u{308}hrung".as_bytes(),
        b"Ausf\xfchrungsdatum",
    ];
    for name in names {
        let file =
            [b"address;amount_minor;reference;", name, spelled_out("\nANN;1;a;HUF\n").as_bytes()].concat();
        assert!(read_bytes(&file).map(drop).unwrap_err().contains("HUF"));
    }
}

#[test]
fn a_message_has_one_debtor_in_whichever_order() {
    let xml = pain001().replace(">2<", ">4<").replace("1234.57", "2469.14");
    let group = &xml[xml.find("<PmtInf>").unwrap()..xml.find("</CstmrCdtTrfInitn>").unwrap()];
    let own = format!("DE98</IBAN></Id><Prxy><Id>{}</Id></Prxy>", accounts()[0]);
    let second = group.replace("<EndToEndId>", "<EndToEndId>second ");
    let ours = second.replace("DE99</IBAN></Id>", &own);
    for groups in [[group, &ours], [&ours, group]] {
        assert!(read(&xml.replace(group, &groups.concat())).map(drop).unwrap_err().contains("one account"));
    }
    read(&xml.replace(group, &[group, &second].concat())).unwrap();
}

#[test]
fn a_time_of_execution_counts_by_its_local_day() {
    let midnight = dates::day(&dates::date(NOW)).unwrap().end.0 as i64;
    for hours in [-12, 0, 14] {
        for micros in [midnight, midnight - 1_000_000, NOW.0 as i64] {
            let time = jiff::Timestamp::from_microsecond(micros)
                .unwrap()
                .display_with_offset(jiff::tz::offset(hours));
            let xml = pain001().replace("<Dt>2027-01-01</Dt>", &format!("<DtTm>{time}</DtTm>"));
            let spells_a_later_day = time.to_string()[..10] > *dates::date(NOW);
            let is_due = micros <= NOW.0 as i64 || (micros < midnight && !spells_a_later_day);
            assert_eq!(read(&xml).is_ok(), is_due, "{time}");
        }
    }
}

#[test]
fn a_day_that_ends_at_24_is_the_start_of_the_next() {
    let at = |time: &str| {
        read(&pain001().replace("<Dt>2027-01-01</Dt>", &format!("<DtTm>{time}</DtTm>"))).map(drop)
    };
    let yesterday = dates::date(Timestamp(dates::day(&dates::date(NOW)).unwrap().start.0 - 1));
    at(&format!("{yesterday}T24:00:00")).unwrap();
    at("2020-01-01T24:00:00.000+01:00").unwrap();
    assert!(at(&format!("{}T24:00:00", dates::date(NOW))).unwrap_err().contains("run it on that day"));
}

#[test]
fn a_cell_that_is_quoted_after_a_space_must_be_closed() {
    let whole = "\"address\", \"amount_minor\", \"reference\", \"note\"\n\"ANN\", \"5\", \"wage 2027-01\", \"thanks\"";
    assert_eq!(bills(&read(whole).unwrap())[0].2, "wage 2027-01");
    for file in [&whole[..whole.len() - 3], &whole[..whole.len() - 16], &whole.replace("\", \"thanks", ", b")]
    {
        assert!(read(file).map(drop).expect_err(file).contains("quotation mark"), "{file}");
    }
}

#[test]
fn a_row_is_paid_only_in_its_currency_and_from_its_day() {
    let with =
        |column, cell| read(&format!("address;amount_minor;{column};reference\nANN;5;{cell};a\n")).map(drop);
    for cell in ["EUR", "eur", "€", "Euro", ""] {
        with("Currency", cell).expect(cell);
    }
    for (column, cell) in [("currency", "HUF"), ("Ccy", "$"), ("Währung", "CHF")] {
        assert!(with(column, cell).expect_err(cell).contains("this network pays in EUR"));
    }
    for cell in
        ["2027-01-02", "12.01.2027", "1/13/27", "13/01/2027 00:00", "2027/01/02", "20270102", "46392", ""]
    {
        with("Execution date", cell).expect(cell);
    }
    for (cell, fault) in [
        ("2099-01-31", "run it on that day"),
        ("2099-01-31T09:00:00Z", "run it on that day"),
        ("01.02.27", "run it on that day"),
        ("1/31/2027", "run it on that day"),
        ("47000", "run it on that day"),
        ("12/01/2027", "could be 2027-01-12 or 2027-12-01"),
        ("28-02-25", "could be 2025-02-28 or 2028-02-25"),
        ("Friday", "is not a date"),
    ] {
        let found = with("execution_date", cell).expect_err(cell);
        assert!(found.contains(fault), "{found}");
    }
}

#[test]
fn a_debtor_that_cannot_be_read_is_not_taken_for_an_unknown_one() {
    let [own, _, ben] = accounts().map(|it| it.to_string());
    for (iban, proxy) in [("DE02", &*own), ("DE02", &ben[..ben.len() - 1]), ("DE99", &ben[..ben.len() - 1])] {
        let debtor = format!("{iban}</IBAN></Id><Prxy><Id>{proxy}</Id></Prxy>");
        let found = read(&pain001().replace("DE99</IBAN></Id>", &debtor)).map(drop).expect_err(&debtor);
        assert!(found.contains("its DbtrAcct"), "{found}");
    }
}

#[test]
fn thousands_do_not_pass_for_three_decimals() {
    let dinar = Currency { code: "KWD".to_owned(), decimals: 3 };
    let with = |one: &str, other: &str| {
        let file = spelled_out(&format!("address;amount_kwd;reference\nANN;{one};a\nANN;{other};b\n"));
        let batch = Batch::read(file.as_bytes(), &dinar, &Directory::default(), accounts()[0], NOW, None);
        batch.map(|it| it.transfers[0].amount.0).map_err(|faults| faults.to_string())
    };
    for (one, other) in
        [("1,250", "2,400.500"), ("1,250", "7"), ("1.250", "2.400,500"), ("1.250", "1.000.000")]
    {
        assert!(with(one, other).expect_err(other).contains("could be 1250"));
    }
    for (one, other) in
        [("1.250", "2,400.500"), ("1.250", "1,000,000"), ("1,25", "2.400,500"), ("1,2500", "7")]
    {
        assert_eq!(with(one, other), Ok(1250));
    }
}

#[test]
fn a_written_cell_is_quoted_if_any_delimiter_would_split_it() {
    let row = sheet::rows([["x;=1+1;y", "a\tb", "27\"", "", "plain"]]);
    assert_eq!(String::from_utf8(row).unwrap(), "\"x;=1+1;y\",\"a\tb\",\"27\"\"\",,plain\n");
}

/// The likeness of each row to these payments, which are given by payee, amount, reference and age in hours.
fn likenesses(
    file: &str,
    new_since: Option<Timestamp>,
    paid: &[(Account, u64, &str, u64)],
) -> Vec<Option<Likeness>> {
    let batch = read(file).unwrap();
    let mut repeats = Repeats::new(&batch, NOW, new_since);
    for &(payee, amount, text, age_h) in paid {
        let (reference, issued_at) = (Reference::new(text.as_bytes()).unwrap(), hours_ago(age_h));
        repeats.handle(
            Earlier { id: PaymentId([7; 32]), payee, amount: Amount(amount), reference, issued_at },
            false,
        );
    }
    let places = Vec::from_iter(0..batch.transfers.len());
    assert!(repeats.find(&places, |_| false).is_empty(), "a payment that is dead or has gone back counts");
    let found = repeats.find(&places, |_| true);
    places.iter().map(|at| found.get(at).map(|it| it.0)).collect()
}

fn hours_ago(hours: u64) -> Timestamp {
    Timestamp(NOW.0 - hours * 3_600_000_000)
}

#[test]
fn a_row_may_repeat_a_recent_payment_of_its_payee_and_amount_that_no_row_names() {
    let [_, ann, ben] = accounts();
    let file = "address;amount_minor;reference\nANN;5;new\nANN;5;old\nANN;5;'maj 27\nBEN;7;his\n";
    let counts = |payee, amount, text: &str, age_h: u64| {
        likenesses(file, None, &[(payee, amount, text, age_h)])[0].is_some()
    };
    assert!(counts(ann, 5, "other", 0) && counts(ann, 5, "", 120) && counts(ann, 5, "his", 1));
    assert!(!counts(ann, 5, "other", 121) && !counts(ann, 6, "other", 0) && !counts(ben, 5, "other", 0));
    assert!(!counts(ann, 5, "old", 0) && !counts(ann, 5, "'maj 27", 0));
}

#[test]
fn a_file_that_is_made_again_with_other_amounts_too_is_known_by_its_payees() {
    let staff = [1, 2, 3, 4, 5, 6].map(|number| Sample::new(1, 6).account(number));
    let refused = |rows: usize, paid: &[(usize, u64)], age_h| {
        let rows: String = staff[..rows].iter().map(|it| format!("{it},100,Lohn\n")).collect();
        let paid = Vec::from_iter(paid.iter().map(|&(at, amount)| (staff[at], amount, "wage", age_h)));
        let found = likenesses(&format!("address,amount_minor,reference\n{rows}"), None, &paid);
        String::from_iter(
            found.iter().map(|it| it.map_or("-".to_owned(), |it| format!("{it:?}")[..1].to_owned())),
        )
    };
    assert_eq!(refused(3, &[(0, 99), (1, 98), (2, 97)], 1), "PPP");
    assert_eq!(refused(5, &[(0, 99), (1, 98), (2, 97)], 1), "PPP--");
    assert_eq!(refused(3, &[(0, 100), (1, 98)], 1), "AP-");
    assert_eq!(refused(3, &[(0, 99), (1, 98), (2, 97)], 121), "---");
    assert_eq!(refused(6, &[(0, 99), (1, 98), (2, 97)], 1), "------");
    assert_eq!(refused(2, &[(0, 99), (1, 98)], 1), "--");
}

#[test]
fn a_row_by_iban_may_repeat_a_payment_of_any_age_to_an_address_that_the_directory_once_had() {
    let ([_, ann, ben], former) = (accounts(), Sample::new(1, 6).account(3));
    let (sheet, xml) = ("iban,amount_minor,reference\nDE012345,123450,März\nDE02,7,März\n", pain001());
    let unnamed = xml.replace("März", "NOTPROVIDED").replace("a &amp; b", "NOTPROVIDED");
    let moved = Some(Likeness::Reference);
    for (file, new_since, paid, expected) in [
        (sheet, None, (former, 123_450, "März", 9000), moved),
        (sheet, None, (former, 123_450, "'März", 0), moved),
        (&xml, None, (former, 123_450, "März", 9000), moved),
        (&unnamed, None, (former, 123_450, "M1/1", 9000), moved),
        // Both IBANs had one address then.
        (&unnamed, None, (ben, 123_450, "M1/2", 9000), moved),
        (&unnamed, None, (former, 123_450, "M2/1", 9000), None),
        (sheet, None, (former, 123_451, "März", 0), None),
        (sheet, None, (former, 123_450, "April", 0), None),
        (sheet, Some(hours_ago(1)), (former, 123_450, "März", 2), moved),
        (sheet, Some(hours_ago(3)), (former, 123_450, "März", 2), moved),
        (sheet, None, (ann, 123_450, "März", 0), None),
        ("address,amount_minor,reference\nANN,123450,März\n", None, (former, 123_450, "März", 0), None),
    ] {
        assert_eq!(likenesses(file, new_since, &[paid])[0], expected, "{paid:?} {file}");
    }
}

#[test]
fn no_spelling_age_or_option_lets_a_changed_directory_pay_a_row_again() {
    let former = Sample::new(1, 6).account(3);
    for (paid, row) in
        [("4711", "4711"), ("004711", "4711"), ("4711", "'004711"), ("'007", "7"), ("wage  1", "Wage 1")]
    {
        for new_since in [None, Some(NOW), Some(hours_ago(10_000))] {
            for age_h in [1, 9000] {
                let file = format!("iban;amount_minor;reference\nDE02;7;{row}\n");
                let found = likenesses(&file, new_since, &[(former, 7, paid, age_h)]);
                assert_eq!(found, [Some(Likeness::Reference)], "{paid} {row} {new_since:?} {age_h}");
            }
        }
    }
}

#[test]
fn a_row_knows_from_when_it_can_have_been_paid() {
    let (day, time) = (|text| dates::day(text).unwrap().start, |text| dates::span(text).unwrap().start);
    let made = |at: &str| pain001().replace("</MsgId>", &format!("</MsgId><CreDtTm>{at}</CreDtTm>"));
    let sheet = |date: &str| format!("address,amount_minor,reference,pay_date\nANN,1,a,{date}\n");
    for (file, expected) in [
        (pain001(), day("2027-01-01")),
        (made("2026-12-20T10:00:00Z"), day("2027-01-01")),
        (made("2027-01-10T10:00:00+01:00"), time("2027-01-10T09:00:00Z")),
        (made("2027-01-10T15:00:00.5"), time("2027-01-10 15:00:00.5")),
        (made("2027-03-01T10:00:00Z"), time("2027-03-01T10:00:00Z")),
        (made("soon"), day("2027-01-01")),
        (sheet("2027-01-02"), day("2027-01-02")),
        (sheet("01/02/2026"), day("2026-01-02")),
        (sheet(""), Timestamp::ZERO),
    ] {
        assert_eq!(read(&file).unwrap().transfers[0].not_before, expected, "{file}");
    }
}

#[test]
fn a_reference_is_taken_as_it_is_written() {
    for text in
        ["01/31/27", "Okt 27", "2027.10", "1,234", "007", "2100000000031390000", "M?rz", "'1001", "'rent"]
    {
        assert_eq!(
            bills(&read(&format!("address;amount_minor;reference\nANN;1;{text}\n")).unwrap())[0].2,
            text
        );
    }
    assert_eq!(read("address;amount_minor;reference\nANN;1;März\nANN;1;MÃ¤rz\n").unwrap().transfers.len(), 2);
}

#[test]
fn a_heading_must_say_the_unit_of_its_amounts() {
    let with = |heading| read(&format!("Address,{heading},Currency,Reference\nANN,3250,EUR,wage\n"));
    for file in [
        "Address,Amount,Currency,Reference\nANN,3250,EUR,wage\n",
        "Address,Amount,Unit,Reference\nANN,3250,€,wage\n",
        "All amounts in EUR;;\n;;\nAddress;Amount;Reference\nANN;3 250;wage\n",
        "address,amount,reference\nANN,3250,wage\n",
    ] {
        let choice = "`amount_eur` if 1250 means 1250 EUR, or `amount_minor` if it means 12.50 EUR";
        assert!(read(file).unwrap_err().contains(choice), "{file}");
    }
    assert_eq!(["Amount (EUR)", "amount_minor"].map(|it| bills(&with(it).unwrap())[0].1), [325_000, 3250]);
}

#[test]
fn a_file_with_no_last_line_end_needs_a_total_only_if_its_amount_may_be_cut() {
    let with = |file: &str, total| {
        let batch = Batch::read(
            spelled_out(file).as_bytes(),
            &euro(),
            &Directory::default(),
            accounts()[0],
            NOW,
            total,
        );
        batch.map(|it| it.total()).map_err(|faults| faults.to_string())
    };
    for file in [
        "address,amount_eur,reference\r\nANN,3250.5,wage",
        "address,reference,amount_eur\r\nANN,wage,\"3250.5\"",
        "address,reference,amount_eur\r\nANN,wage,3250.50",
        "address;reference;amount_eur\r\nANN;wage;3250,5 €",
        "address,amount_eur,reference,currency\r\nANN,3250.5,wage,EUR",
        "address,amount_eur,reference,pay_date\r\nANN,3250.5,wage,2027-01-02",
    ] {
        assert_eq!(with(file, None), Ok(325_050), "{file}");
        assert!(with(file, Some(325_051)).unwrap_err().contains("add up to 325050 (3250.50 EUR)"), "{file}");
    }
    for (column, amount, minor) in
        [("amount_eur", "3250.5", 325_050), ("amount_eur", "1.25", 125), ("amount_minor", "32", 32)]
    {
        let file = format!("address,reference,{column}\nANN,wage,{amount}");
        assert!(with(&file, None).unwrap_err().contains("--total"), "{file}");
        assert_eq!(with(&file, Some(minor)), Ok(minor.into()));
    }
}
