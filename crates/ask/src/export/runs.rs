//! Writes a text column from its runs of one text, so that the work does not grow with the readings.
//!
//! The library's own writer takes only single values, and hashes and compares each. These are the pages that it would end up with: a
//! dictionary, and then places in that, run-length encoded.

use std::collections::BTreeSet;

use bytes::Bytes;
use parquet::basic::Encoding;
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

/// Each run is a text and its number of rows.
pub fn text_chunk(column: ColumnDescPtr, runs: &[(&str, u32)]) -> Result<(Bytes, ColumnCloseResult)> {
    let texts = Vec::from_iter(BTreeSet::from_iter(runs.iter().map(|run| run.0)));
    let (mut bytes, rows) = (TrackedWrite::new(Vec::new()), runs.iter().map(|run| run.1).sum());
    let mut pages = SerializedPageWriter::new(&mut bytes);
    let mut write = |page: Page| pages.write_page(CompressedPage::new(page.clone(), page.buffer().len()));
    write(dictionary(&texts))?;
    let data = write(places(&texts, runs, rows))?;
    let (size, [min, max]) =
        (data.offset + data.bytes_written, [texts.first(), texts.last()].map(|text| text.map(|&it| it.into())));
    let metadata = ColumnChunkMetaData::builder(column)
        .set_encodings(vec![Encoding::PLAIN, Encoding::RLE, Encoding::RLE_DICTIONARY])
        .set_num_values(rows.into())
        .set_total_compressed_size(size as i64)
        .set_total_uncompressed_size(size as i64)
        .set_dictionary_page_offset(Some(0))
        .set_data_page_offset(data.offset as i64)
        .set_statistics(Statistics::byte_array(min, max, None, Some(0), false))
        .build()?;
    let (rows_written, (bloom_filter, column_index, offset_index)) = (rows.into(), Default::default());
    let about =
        ColumnCloseResult { bytes_written: size, rows_written, metadata, bloom_filter, column_index, offset_index };
    Ok((bytes.into_inner()?.into(), about))
}

fn dictionary(texts: &[&str]) -> Page {
    let buf = texts.iter().flat_map(|text| (text.len() as u32).to_le_bytes().into_iter().chain(text.bytes()));
    Page::DictionaryPage {
        buf: buf.collect(),
        num_values: texts.len() as u32,
        encoding: Encoding::PLAIN,
        is_sorted: true,
    }
}

/// The bits in a place. Then for each run, twice its length as a varint, and its place in whole bytes.
fn places(texts: &[&str], runs: &[(&str, u32)], rows: u32) -> Page {
    let bits = texts.len().max(1).ilog2() + 1;
    let mut buf = vec![bits as u8];
    for alike in runs.chunk_by(|a, b| a.0 == b.0) {
        let mut header = 2 * alike.iter().map(|run| run.1).sum::<u32>();
        while header >= 0x80 {
            buf.push(header as u8 | 0x80);
            header >>= 7;
        }
        buf.push(header as u8);
        buf.extend(&texts.partition_point(|&text| text < alike[0].0).to_le_bytes()[..bits.div_ceil(8) as usize]);
    }
    Page::DataPage {
        buf: buf.into(),
        num_values: rows,
        encoding: Encoding::RLE_DICTIONARY,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    }
}
