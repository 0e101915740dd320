<?xml version="1.0" encoding="UTF-8"?>
<!-- Builds target/tallow-VERSION.tar.gz, and tallow-VERSION-tools.tar.gz, which unpacks over it.
     Each module keeps the classpath that Maven resolved for it, which one assembly descriptor
     could not do. -->
<project default="archive">
  <property name="checkout" location=".."/>
  <property name="home" location="target/tallow-${version}"/>

  <macrodef name="add-module">
    <attribute name="name"/>
    <attribute name="parent" default="${checkout}"/>
    <sequential>
      <loadfile property="@{name}.dependencies"
          srcFile="@{parent}/tallow-@{name}/target/runtime.classpath"/>
      <path id="@{name}.path" path="${@{name}.dependencies}"/>
      <copy todir="${home}/lib" flatten="true">
        <path refid="@{name}.path"/>
        <file file="@{parent}/tallow-@{name}/target/tallow-@{name}.jar"/>
      </copy>
      <pathconvert refid="@{name}.path" property="@{name}.names" pathsep=":">
        <flattenmapper/>
      </pathconvert>
      <echo file="${home}/lib/tallow-@{name}.classpath" message="${@{name}.names}"/>
    </sequential>
  </macrodef>

  <target name="archive">
    <delete dir="${home}"/>
    <add-module name="cli"/>
    <copy file="${home}/lib/tallow-plugin.jar" todir="${home}/plugin"/>
    <copy todir="${home}">
      <fileset dir="${checkout}"
          includes="bin/tallow config/** docs/** LICENSE README.md CHANGELOG.md"
          excludes="config/checkstyle.xml config/prometheus/*-test.yaml"/>
      <fileset dir="." includes="systemd/**"/>
    </copy>
    <mkdir dir="${home}/completion"/>
    <exec executable="bash" output="${home}/completion/tallow.bash" logError="true" failonerror="true">
      <arg value="${home}/bin/tallow"/>
      <arg value="completion"/>
    </exec>
    <tar destfile="${home}.tar.gz" compression="gzip" longfile="posix">
      <tarfileset dir="${home}" prefix="tallow-${version}" includes="bin/*" filemode="755"/>
      <tarfileset dir="${home}" prefix="tallow-${version}" excludes="bin/*"/>
    </tar>
    <delete dir="${home}"/>

    <add-module name="devcluster" parent="${checkout}/tools"/>
    <add-module name="bench" parent="${checkout}/tools"/>
    <add-module name="plugin"/>
    <tar destfile="${home}-tools.tar.gz" compression="gzip" longfile="posix">
      <tarfileset dir="${home}" prefix="tallow-${version}"/>
    </tar>
    <delete dir="${home}"/>
  </target>
</project>
