package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WalFileNameTest {
  @Test
  void describesAWalByServerAndTimeAndOtherFilesByName() {
    assertThat(WalFileName.describeFile("rs1%2C16020%2C5.regiongroup-0.1700000000000"))
        .isEqualTo("the WAL that rs1,16020,5 began at 2023-11-14T22:13:20Z");
    assertThat(WalFileName.describeFile("0a1b_SeqId_4_")).isEqualTo("0a1b_SeqId_4_");
  }
}
