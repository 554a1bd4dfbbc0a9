//! The columns of an export, and their encoding.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::column::writer::{ColumnCloseResult, ColumnWriterImpl};
use parquet::data_type::{DataType, DoubleType, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{SchemaDescriptor, Type};
use tiertrack_archive::Stretch;

use super::runs::text_chunk;

const OWN: [&str; 4] = ["sensor", "depot", "time", "value"];
pub const TIME: usize = 2;
const VALUE: usize = 3;

/// Each column's bytes, and what the file's footer must say of them.
pub type RowGroup = Vec<(Bytes, ColumnCloseResult)>;

pub struct Columns {
    /// As the fleet has them, after our own.
    names: Vec<String>,
    schema: SchemaDescriptor,
    properties: Arc<WriterProperties>,
}

impl Columns {
    pub fn new(labels: Vec<String>) -> Columns {
        let names = Vec::from_iter(OWN.map(String::from).into_iter().chain(labels));
        let taken = BTreeSet::from_iter(names.iter().map(|name| name.to_ascii_lowercase()));
        let fields = names.iter().enumerate().map(|(place, name)| {
            let mut heading = name.clone();
            let clashes = place >= OWN.len() && OWN.iter().any(|own| own.eq_ignore_ascii_case(name));
            while clashes && taken.contains(&heading.to_ascii_lowercase()) {
                heading.insert_str(0, "label_");
            }
            let (physical, logical) = match place {
                TIME => (Physical::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS))),
                VALUE => (Physical::DOUBLE, None),
                _ => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
            };
            let field = Type::primitive_type_builder(&heading, physical).with_logical_type(logical);
            Arc::new(field.with_repetition(Repetition::REQUIRED).build().expect("these types go together"))
        });
        let schema = Type::group_type_builder("readings").with_fields(fields.collect()).build();
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true)
            .set_column_dictionary_enabled(OWN[TIME].into(), false)
            .set_column_encoding(OWN[TIME].into(), Encoding::DELTA_BINARY_PACKED);
        let schema = SchemaDescriptor::new(schema.expect("any fields make a group").into());
        Columns { names, schema, properties: properties.build().into() }
    }

    pub fn file<W: Write + Send>(&self, out: W) -> Result<SerializedFileWriter<W>> {
        SerializedFileWriter::new(out, self.schema.root_schema_ptr(), self.properties.clone())
    }

    pub fn encode(&self, stretches: &[Stretch]) -> Result<RowGroup> {
        let column = |(place, name): (usize, &String)| match place {
            TIME => self.chunk::<Int64Type>(place, stretches, |it| it.points.iter().map(|point| point.time).collect()),
            VALUE => self.chunk::<DoubleType>(place, stretches, |it| {
                it.points.iter().map(|point| point.value as f64 / 1000.0).collect()
            }),
            _ => {
                let runs = stretches.iter().map(|it| (it.subject.text(name), it.points.len() as u32));
                text_chunk(self.schema.column(place), &Vec::from_iter(runs))
            }
        };
        self.names.iter().enumerate().map(column).collect()
    }

    fn chunk<T: DataType>(
        &self,
        place: usize,
        stretches: &[Stretch],
        values: impl Fn(&Stretch) -> Vec<T::T>,
    ) -> Result<(Bytes, ColumnCloseResult)> {
        let mut bytes = TrackedWrite::new(Vec::new());
        let pages = Box::new(SerializedPageWriter::new(&mut bytes));
        let mut writer = ColumnWriterImpl::<T>::new(self.schema.column(place), self.properties.clone(), pages);
        stretches.iter().try_for_each(|stretch| writer.write_batch(&values(stretch), None, None).map(drop))?;
        let about = writer.close()?;
        Ok((bytes.into_inner()?.into(), about))
    }
}
