<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallow-server</artifactId>
  <description>The remote-site process.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-hbase</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-rpc</artifactId>
    </dependency>
  </dependencies>
</project>
