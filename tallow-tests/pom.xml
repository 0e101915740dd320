<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallow-tests</artifactId>
  <description>Cluster tests, the simulation and architecture rules.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-devcluster</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
