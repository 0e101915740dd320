package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of a block, with an encoding chosen per column. */
final class BlockValues {
  private static final int PLAIN = 0;
  private static final int VERSION_1_FIELDS = 1;

  /** The 16 modes from here on are {@link NumberValues.Column#getMode} plus this. */
  private static final int NUMBERS = 2;

  private static final int FIELDS = NUMBERS + 16;

  /** Like plain, in a stream of its own: random values and text would spoil each other's coding. */
  private static final int RANDOM = FIELDS + 1;

  private static final int MIN_RANDOM_COLUMN_BYTES = 2048;

  private BlockValues() {}

  /** Reads the next value of one column. Values are read in cell order. */
  @FunctionalInterface
  interface Source {
    byte[] read() throws CorruptObjectException;
  }

  /**
   * Writes the values of {@code cells}, whose columns are {@code columnIds}.
   *
   * @param typed whether to look for numbers, JSON-like text and random values
   */
  static void write(
      List<Cell> cells, int[] columnIds, int columnCount, boolean typed, StreamSet.Writer streams) {
    List<List<byte[]>> columns =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(columnCount).toList();
    int[] byteCounts = new int[columnCount];
    for (int index = 0; index < columnIds.length; index++) {
      columns.get(columnIds[index]).add(cells.get(index).value());
      byteCounts[columnIds[index]] += cells.get(index).value().length;
    }
    ByteOutput modes = streams.addStream();
    ByteOutput plainLengths = streams.addStream();
    ByteOutput plainValues = streams.addTextStream(typed ? 64 : IntStream.of(byteCounts).sum());
    NumberValues.Writer numberWriter = new NumberValues.Writer(streams);
    NumberValues.@Nullable Column[] numbers =
        typed ? selectNumbers(cells, columnIds, columns) : new NumberValues.Column[columnCount];
    for (int id = 0; id < columnCount; id++) {
      NumberValues.Column number = numbers[id];
      FieldValues fields =
          typed && number == null ? FieldValues.analyze(columns.get(id), byteCounts[id]) : null;
      if (number != null) {
        modes.writeByte(NUMBERS + number.getMode());
      } else if (fields != null) {
        modes.writeByte(FIELDS);
        fields.write(columns.get(id), streams);
      } else if (typed && byteCounts[id] >= MIN_RANDOM_COLUMN_BYTES) {
        ByteOutput values = new ByteOutput(byteCounts[id]);
        writePlain(columns.get(id), plainLengths, values);
        if (new StreamSample(values.getBuffer(), values.getSize()).isUniform()) {
          modes.writeByte(RANDOM);
          streams.addStream(values);
        } else {
          modes.writeByte(PLAIN);
          plainValues.writeBytes(values.getBuffer(), 0, values.getSize());
        }
      } else {
        modes.writeByte(PLAIN);
        writePlain(columns.get(id), plainLengths, plainValues);
      }
    }
    for (int index = 0; index < columnIds.length; index++) {
      NumberValues.Column number = numbers[columnIds[index]];
      if (number != null) {
        numberWriter.write(number, cells.get(index).value());
      }
    }
  }

  private static void writePlain(List<byte[]> column, ByteOutput lengths, ByteOutput values) {
    for (byte[] value : column) {
      lengths.writeUnsigned(value.length);
      values.writeBytes(value);
    }
  }

  private static NumberValues.@Nullable Column[] selectNumbers(
      List<Cell> cells, int[] columnIds, List<List<byte[]>> columns) {
    NumberValues.@Nullable Column[] numbers = new NumberValues.Column[columns.size()];
    for (int id = 0; id < numbers.length; id++) {
      int scale = NumberValues.selectScale(columns.get(id));
      numbers[id] = scale < 0 ? null : new NumberValues.Column(scale);
    }
    long previous = 0;
    for (int index = 0; index < columnIds.length; index++) {
      NumberValues.Column number = numbers[columnIds[index]];
      if (number != null) {
        previous = number.measure(cells.get(index).value(), previous);
      }
    }
    for (int id = 0; id < numbers.length; id++) {
      NumberValues.Column number = numbers[id];
      numbers[id] = number != null && number.selectPrediction() ? number : null;
    }
    return numbers;
  }

  /** Returns a source for each column; {@code cellCounts} has the number of cells of each. */
  static Source[] read(StreamSet.Reader streams, int[] cellCounts, int rawBytes)
      throws CorruptObjectException {
    ByteInput modes = streams.readStream();
    ByteInput plainLengths = streams.readStream();
    ByteInput plainValues = streams.readStream();
    NumberValues.Reader numberReader = new NumberValues.Reader(streams);
    Source[] sources = new Source[cellCounts.length];
    for (int id = 0; id < sources.length; id++) {
      int mode = modes.readBounded("column mode", RANDOM);
      if (mode == PLAIN) {
        sources[id] = readPlain(plainLengths, plainValues, cellCounts[id], rawBytes);
      } else if (mode == RANDOM) {
        sources[id] = readPlain(plainLengths, streams.readStream(), cellCounts[id], rawBytes);
      } else if (mode == FIELDS) {
        sources[id] = new FieldValues.Reader(streams, rawBytes, FieldPieces.Reader::new)::read;
      } else if (mode == VERSION_1_FIELDS) {
        sources[id] =
            new FieldValues.Reader(streams, rawBytes, FieldValues::openVersion1Field)::read;
      } else {
        NumberValues.Column column = new NumberValues.Column(mode - NUMBERS);
        sources[id] = () -> numberReader.read(column);
      }
    }
    return sources;
  }

  private static Source readPlain(
      ByteInput allLengths, ByteInput allValues, int cellCount, int rawBytes)
      throws CorruptObjectException {
    ByteInput lengths = allLengths.duplicate();
    ByteInput values = allValues.duplicate();
    for (int index = 0; index < cellCount; index++) {
      allValues.skip(allLengths.readBounded("value length", rawBytes));
    }
    return () -> values.readBytes((int) lengths.readUnsigned());
  }
}
